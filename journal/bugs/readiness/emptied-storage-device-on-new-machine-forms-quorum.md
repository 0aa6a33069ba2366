# An emptied device on new hardware formed a quorum

Found by a test that tried to break an earlier fix.

## How it showed

A stale laptop became `ready` with it, and fetched a retracted cut.

## Cause

Any `Machine` that the device signed marked it as new.

## Fix

Only its first `Machine` does.

## Test

The script, and its control.

## Cost

None.
