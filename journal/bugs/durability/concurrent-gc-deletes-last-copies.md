# Two simultaneous `gc` commands deleted the last copies

Found by the tests of the operator's tools.

## How it showed

One pinned holder was lost, and the other ran without its drive. `gc` on two machines with cached copies, at the same
time, lost 17 to 24 of 24 files.

## Cause

`gc` accepted a confirmation from any holder, so each machine relied on the cached copy that the other was deleting.

## Fix

`gc` asks only the devices that the log lists with a pin of that file. That [was not enough](gc-trusts-released-pin.md).

## Test

The script, which fails without the fix, and its control.

## Cost

While no pinned holder confirms a file, every cached copy of it stays, instead of only the last one.
