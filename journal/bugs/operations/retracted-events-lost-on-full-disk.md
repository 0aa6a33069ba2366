# A full disk lost `retracted` events

## Found

By the check of a recorded history, with `history_retracted_events_lost_on_full_disk.py`. 22 of 60 retractions had an
event.

## Cause

The events were a side effect of an iterator that a failed write of the audit record abandoned.

## Fix

The iterator is consumed after a failure too.

## Test

`retractions_are_events_although_the_audit_record_cannot_be_written`.

## Attempts and wrong guesses

None.

## Cost

None known.
