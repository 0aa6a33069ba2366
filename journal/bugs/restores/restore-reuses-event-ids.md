# A restored device reused event IDs

**Found by.** The tests of the operator's tools.

**Symptom.** A script that continued from its last ID skipped events of the restored device without a `missed_count`.

**Cause.** The reservation of IDs is inside the data directory, so a restore rolls it back.

**Fix.** If the ctime of the identity file has changed since the previous start, the IDs continue at 100 times the Unix time in milliseconds. The new file
`event-id-gaps` records the skipped range, which `missed_count` leaves out.

**Test.** `restored_directory_skips_the_ids_that_clients_may_have_seen_and_counts_none_as_missed`, and
`tests/scenarios/restores/event_ids_are_new_after_restore.py`, which fails without the fix.

**Earlier attempt and wrong guesses.** The jump was first rejected, because it made `missed_count` meaningless after a mere `chown`; recording the gap removes that. The
store's detection of a restore could not be reused, because a group of one device never records its ctime. A cursor with a generation would change the API.

**Cost.** IDs have 15 digits after a restore, a move or a `chown`. After a rollback, an earlier release counts the gap as missed.
[A restore in place](in-place-restore-reuses-event-ids.md) needed a further fix.
