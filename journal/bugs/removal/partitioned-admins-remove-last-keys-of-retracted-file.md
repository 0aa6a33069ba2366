# In a partition, two admins remove the last two key holders of a retracted file

Found by a test that tried to break an earlier fix.

## How it showed

Each admin removed one of the two, on its side of a partition. Both removals exited 0 without `--force`, and `recover` then
exited 5. With a live file, one removal is refused.

## Cause

The check of retracted files' keys is skipped if another device answers for each epoch key. It then names no witness, so the
removal needs no majority of admins.

## Fix

The devices that answer for the epoch keys are witnesses, if any file may be in its grace period. My first version lacked that condition, and refused
a second admin's removal of a stopped device in a group that had never retracted a file. Skipping the check only for the admin's own keys would instead make most removals
ask every device.

## Cost

An admin who lacks an epoch key of a silent target needs a majority of admins, also if the retracted files have other epochs.

## Test

`tests/scenarios/removal/partitioned_admins_keep_one_key_holder.py`. Each side of its partition has
[a quorum](ready-minority-removes-last-holders.md), so only the witnesses can refuse a removal.
