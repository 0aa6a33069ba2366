# A restored sharer gave a key to a removed member

## Found

By a test that restored a sharer that had seen a `project remove`, and started it in a partition. The removed member read its next share.

## Cause

`share` and `reshare` proceed on an isolated device, so that a laptop can share on a train. A restored index has also lost what the device had seen.

## Fix

While the index is a backup's that has not reached the group, and has a project, both wait for the group. `--everyone` and `--offline` do not.

## Test

`projects/restored_device_keeps_later_audience.py`.

## Attempts and wrong guesses

The fault test could not find it: `may_be_on_roster` forgets every removal for a request that a restore may have affected.

## Cost

Such a device exits 3 while it is isolated. A backup from before the first project, and a block-level rollback, give no sign, so those devices still share as they did at the backup.
