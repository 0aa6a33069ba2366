# A paused player lets a stalled fetch block another one

Found by a tester who tried to break an earlier fix.

## How it showed

While one fetch of a file wrote to a stalled volume, a second one to the local disk did not finish.

## Cause

A session with a reader is not replaced, even if the reader is idle.

## Fix

Not fixed. A reader would have to move to the new session.

## Test

The script in `tests/reproductions/open`, which is expected to fail.
