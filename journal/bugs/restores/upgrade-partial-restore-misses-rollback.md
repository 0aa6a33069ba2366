# A partial restore splits the index after a rollback (open)

**Found by.** A review of the fix of [the partial restore](upgrade-partial-restore-splits-index.md).

**Symptom.** A device that is rolled back to `62e5c46`, or joins with it, keeps a file retracted that `restore` has listed on the others.

**Cause.** That release ignores `RevokeRetractions`, and its earlier `Machine` entry still shows this release.

**Attempts.** None can work: the rollback may also follow the `restore`, and no entry that the earlier release understands has the same effect. The admin's
daemon refuses if it has met the device since the rollback.

**Test.** `tests/scenarios/upgrades/xfail_partial_restore_keeps_one_index_after_rollback.py` is expected to fail.
