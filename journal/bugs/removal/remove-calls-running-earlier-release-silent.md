# `remove` took a running device of `62e5c46` for a silent one

Found by a test that tried to break an earlier fix.

## How it showed

Without a majority of admins, its removal was refused with "does not answer".

## Cause

That release sends no inventory.

## Fix

Without a majority, the targets are pinged before the refusal.

## Test

The script, and its control.

## Cost

None.
