# An unconfirmed reshare could not be confirmed

**Found by.** The tests of the log.

**Symptom.** A later joiner's fetch by name referred to `unconfirmed`, which listed nothing, and `confirm` exited 1.

**Cause.** The list of effects had no case for a `Grant`.

**Fix.** The effect `reshare` is listed and confirmed like a share.

**Test.** `reshare_that_a_removal_missed_is_listed_and_can_be_confirmed`.

**Cost.** A further value of `kind`.
