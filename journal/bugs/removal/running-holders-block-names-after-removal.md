# Unrelated retracted pins blocked a member's names after a removal

**Found by.** A test that tried to break an earlier fix.

**Symptom.** After an unconfirmed retraction by a removed device, that member's names and `--latest` exited 6 although every
device ran. `62e5c46` delivered them.

**Cause.** One fix takes a pin without an entry for the erased share. Another keeps the pins of retracted files announced.

**Fix.** A pin names its file by a hash of the ID, and the ID contains the share number. Before it refuses, the device looks for
the IDs of those pins in its own copies and audit record, and then asks the holders and the storage devices. A pin counts only
if its ID stays unknown or its number is erased. An answer is checked against the hash, so it needs no trust.

**Test.** `tests/scenarios/removal/unrelated_retracted_pins_do_not_block_names.py`, which fails without the fix.
`versions/latest_ignores_removed_retraction_with_stopped_holders.py` shows that the older cut is still refused.

**Alternatives and wrong guesses.** `is_seeded` cannot tell the two kinds of pin apart, because a replica does not seed. A flag for
"has seen the retraction" would pass the older cut while a holder that has seen the retraction, but not the removal, is off. A ping is
no evidence that a holder has republished.

**Cost.** The guest message `QueryWitness`. The refusal can come 10 s later. It remains, with the names of the holders, while a pin is
known to no running device that is asked.
