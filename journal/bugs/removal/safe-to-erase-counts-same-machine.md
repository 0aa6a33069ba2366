# A daemon on the removed machine counted towards its erasure

Found by the tests of the operator's tools.

## How it showed

The repair after a removal pinned a file on a second daemon of the removed device's machine. `doctor` called that machine
safe to erase, which would have left one copy.

## Cause

The survey required two distinct machines, but did not compare them with the removed device's.

## Fix

The survey excludes the current devices whose `Machine` entry equals the removed device's. If the whole group runs on that
machine, each daemon still counts, as it does for `drain`.

## Test

The script, which fails without the fix, and its control.

## Cost

One further survey for each removed machine that still has a current daemon. Such a machine is not safe until that
daemon's pins have moved, for example by `drain`.
