# A restore in place reused event IDs

**Found by.** A review of the fix of [reused event IDs](restore-reuses-event-ids.md).

**Symptom.** After a restore that left the identity file untouched, a script that continued from its last ID skipped events.

**Cause.** Nothing in the data directory showed such a restore at the start.

**Fix.** [The count of commits](../readiness/rolled-back-database-forms-quorum.md) shows it, and the IDs then skip a range as after any other restore.

**Attempts, and what remains.** After a block-level rollback the start does not differ from a plain one. A gap at every start would cover it, but would end
the consecutive IDs across restarts that scripts can rely on today. The device's own later entries can show the rollback, but only after the catch-up and
only if it had signed any. Neither was built.

**Test.** `restores/event_ids_are_new_after_in_place_restore.py`, also with `--rsync`. `restores/xfail_event_ids_are_new_after_snapshot_rollback.py` is expected to fail.
