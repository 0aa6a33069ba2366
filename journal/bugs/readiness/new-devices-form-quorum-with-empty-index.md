# New devices that never reached the group listed no files

Found by a test that tried to break an earlier fix.

## How it showed

Three cut-off joiners, one of them the only storage device, became `ready` and printed "No files."

## Cause

They counted as a quorum of storage devices.

## Fix

That of `bugs/readiness/new-storage-device-makes-stale-inviter-ready.md`.

## Test

The script, which was an expected failure, and its control.

## Cost

Such a site needs `--offline` until it has reached one other device.
