# Removing the author of a wide retraction hung the daemon

**Found by.** The second series of tests of the core, in a review of the fix of `versions/latest_ignores_retraction_by_removed_device`.

**Symptom.** A member signed a `Retract` of 100 ranges of 2^32 counters. `remove` of that member never returned, and the daemon hung again at each start.

**Cause.** The search for erased shares tested every counter, and its limit applied only to those that passed. The removal had confirmed all of them.

**Fix.** It subtracts the confirmed ranges and the known files first, and tests at most 4,096 of the remaining numbers.

**Test.** `erased_numbers_skip_a_wide_confirmed_retraction_and_include_those_of_a_restricted_device`, and
`tests/scenarios/removal/completes_after_wide_retraction.py`.

**Cost.** None.
