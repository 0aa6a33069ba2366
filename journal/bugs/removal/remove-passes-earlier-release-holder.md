# `remove` took a retracted file's last copy from a device of an earlier release

Found by the tests of the operator's tools.

## How it showed

Both holders ran `62e5c46`. An upgraded admin removed one and then the other without `--force`, and `recover` exited 6.

## Cause

Such a device sends no inventory, and stops announcing a pin at its retraction.

## Fix

The check also asks each target for its recoverable pins, as `recover` does, and uses that answer if no inventory
arrives. An answer that breaks off refuses the removal.

## Other attempts and what remains

Refusing every removal of such a device would refuse what works. Nothing shows those pins if the device is off, or runs
`3583b36` or earlier.

## Test

The script, which fails without the fix, and its control. It needs the binary of `62e5c46`.

## Cost

One more connection to each target.
