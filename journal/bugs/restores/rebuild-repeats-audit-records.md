# A rebuilt database repeated audit records and event IDs

## Found

By the tests of the operator's tools, with `operator_rebuild_repeats_audit_records.py`. Each share got a second record,
and a script that resumed with its last event ID missed events.

## Cause

Each entry that arrived counted as new, and the last ID was only in the database.

## Fix

A run that starts with an empty database skips the records that it has already. A restart before the rebuild ends can
still repeat the rest. The file `event-id` reserves IDs in blocks of 1,000; a restored backup rolls it back too.

## Test

`rebuilt_database_repeats_no_audit_record_and_no_event_id`.

## Attempts and wrong guesses

None.

## Cost

A rebuild reads the audit record once. The reported gap includes IDs that were never used.
