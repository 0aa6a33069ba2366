# A stale admin becomes `ready` by admitting new devices

Found by a tester who tried to break an earlier fix.

## How it showed

An isolated admin admitted the first storage device, and then fetched a retracted cut without a warning.

## Cause

A new device counts towards a quorum, although it knows only what its inviter knows.

## Fix

Not fixed. A device would have to store whether it has ever reached a quorum. That has not been tried.

## Test

The script in `tests/reproductions/open`, which is expected to fail.
