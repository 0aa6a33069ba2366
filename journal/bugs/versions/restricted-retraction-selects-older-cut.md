# A restricted member's retraction selected the older cut

**Found by.** The second series of tests of the core, in a review of the fix of `versions/latest_ignores_retraction_by_removed_device`.

**Symptom.** A restricted member retracted version 2. A device that had restarted since then fetched version 1 with `--latest`, without a wait.

**Cause.** The search for erased shares covered only devices that are not current. A restricted one is current, but its retractions are unconfirmed too.

**Fix.** It covers every device that may not receive keys.

**Test.** `erased_numbers_skip_a_wide_confirmed_retraction_and_include_those_of_a_restricted_device`, and
`tests/scenarios/versions/latest_ignores_retraction_by_restricted_member.py`.

**What remains.** Only `fetch` and `play` wait. By reading, `contents`, `versions`, `seed`, `retract` and `--replaces` can select the older cut by name meanwhile.

**Cost.** None.
