# In a partition, two admins remove the last two key holders of a retracted file

Found by a tester who tried to break an earlier fix.

## How it showed

Each admin removed one of the two, on its side of a partition. Both removals exited 0 without `--force`, and `recover` then
exited 5. With a live file, one removal is refused.

## Cause

The check of retracted files' keys is skipped if another device answers for each epoch key. It then names no witness, so the
removal needs no majority of admins.

## Fix

Not fixed. Two changes were considered, and neither was built. Naming those devices as witnesses would demand a majority of
admins for most removals, also without any retracted file. Skipping the check only for the admin's own keys would make most
removals ask every device.

## Test

`tests/scenarios/removal/xfail_partitioned_admins_keep_one_key_holder.py` is expected to fail.
