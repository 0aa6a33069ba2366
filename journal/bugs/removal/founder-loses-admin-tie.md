# The lowest device ID, and not the founder, decided a tie of admins

Found by a test that tried to break an earlier fix.

## How it showed

In half of all groups with two admins, the founder could not remove a stopped device while the other admin was off. The
test of the majority rule failed as often.

## Cause

The founder was taken to have the shortest admission chain, but the root key admits every admin.

## Fix

The founder's device is the one that has invited itself.

## Test

The script, and its control.

## Cost

None.
