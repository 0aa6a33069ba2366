# New devices that never reached the group list no files

Found by a tester who tried to break an earlier fix.

## How it showed

Three cut-off joiners, one of them the only storage device, became `ready` and printed "No files."

## Cause

They count as a quorum of storage devices.

## Fix

Not fixed. It has the cause of `recheck2-new-storage-device-makes-stale-inviter-ready.md`.

## Test

The script in `tests/reproductions/open`, which is expected to fail.
