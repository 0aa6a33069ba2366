# A new subscription left the queued jobs on a replaced drive

Found by the tests of the clients.

## How it showed

After a drive was replaced, `unsubscribe` and `subscribe --include-existing` delivered new shares, but the queued jobs
waited for the old drive.

## Cause

Only a running rule moved its jobs when it recorded another volume.

## Fix

Adding a rule records its volume in the same way.

## Test

The script, and its control.

## Cost

None.
