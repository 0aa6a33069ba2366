# A subscription stopped after a restore to a new disk

## Found

By the tests of the fixes of watches, with `recheck_subscription_stops_after_restore_to_new_disk.py`. It waited for its
old volume for good.

## Cause

The new binding to a volume had no exception.

## Fix

It does not apply to the volume of the data directory.

## Test

`subscription_continues_after_a_move_to_another_volume_with_its_data_directory`.

## Attempts and wrong guesses

None.

## Cost

None known.
