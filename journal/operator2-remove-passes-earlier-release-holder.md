# `remove` takes a retracted file's last copy from a device of an earlier release

Found by the tester of the operator's tools.

## How it showed

Both holders ran `62e5c46`. An upgraded admin removed one and then the other without `--force`, and `recover` exited 6.

## Cause

Such a device sends no inventory, and stops announcing a pin at its retraction.

## Fix

Not fixed. Refusing every removal of such a device would refuse what works. Asking it for its recoverable files, as
`recover` does, has not been tried.

## Test

The script in `tests/reproductions/open`, which is expected to fail. It needs the binary of `62e5c46`.
