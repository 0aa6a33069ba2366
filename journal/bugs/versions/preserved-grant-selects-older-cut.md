# A preserved grant made a restarted device fetch the older cut

**Found by.** The third series of tests of the core, with a crafted entry.

**Symptom.** A removed laptop retracted version 2, and published a `Preserve` of an empty `Grant` for it. While the holders were off, a restarted device
fetched version 1 by name and with `--latest`.

**Cause.** Any entry with the share number counted as the republished file, which ended the wait and resolved its pins.

**Fix.** A `Grant` counts for neither. It has no name and no version link.

**Test.** `tests/scenarios/versions/latest_ignores_retraction_with_preserved_grant.py`, which fails without the fix.

**What remained.** A thief could [preserve a second `Share`](preserved-second-share-selects-older-cut.md) with that number instead.

**Cost.** None.
