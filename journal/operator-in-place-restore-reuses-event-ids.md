# A restore in place reuses event IDs (open)

**Found by.** A review of the fix of [reused event IDs](operator-restore-reuses-event-ids.md).

**Symptom.** After a block-level rollback, or a restore that leaves the identity file untouched, a script that continues from its last ID can skip events.

**Cause.** Nothing in the data directory shows such a restore at the start.

**Attempts.** A gap at every start would cover it, but would end the consecutive IDs across restarts that scripts can rely on today. The device's own later
entries can show the rollback, but only after the catch-up and only if it had signed any. Neither was built.

**Test.** `tests/reproductions/open/operator_in_place_restore_reuses_event_ids.py` is expected to fail.
