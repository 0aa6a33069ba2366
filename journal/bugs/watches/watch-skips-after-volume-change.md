# A watch skipped exports after a change of its volume

## Found

By a test of an earlier suspicion, with `watches/shares_exports_after_volume_change.py`. An export that
waited while the volume was missing was neither shared nor named after the deletion of `ID.volume`.

## Cause

A change of the mount point marked all items as existing.

## Fix

They are held, and `waiting_reason` names the newest.

## Test

`items_of_a_directory_that_replaces_the_watched_one_are_held`.
The script is `tests/scenarios/watches/shares_exports_after_volume_change.py`, because it unmounts a volume and deletes its record.

## Attempts and wrong guesses

None.

## Cost

An item that is held needs `touch` before it is shared.
