# `drain` retired the last copy of a retracted file

Found by a test that tried to break an earlier fix.

## How it showed

With its drive unplugged and the two other holders lost, a device could be retired.

## Cause

The fix of `bugs/retention/drain-waits-for-replaced-retracted-pin.md` counted announced pins as evidence.

## Fix

That fix is undone.

## Test

The script, and its control.

## Cost

`drain` again waited for such a pin until its grace period ended, until that bug was fixed with confirmations.
