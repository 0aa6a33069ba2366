# A restored watch keeps a retracted stack, and ignores its own later share

Found by a test that tried to break an earlier fix.

## How it showed

After the backup, an export was retracted and exported again. After the restore, a third export started another stack, so
`--latest` of the second gave the second.

## Cause

A watch took over one of its own unknown shares only if it had no stack for the item, and the restored state had the
retracted one.

## Fix

It takes the share over if the item's stack has no version to replace.

## Cost

None.

## Test

`tests/scenarios/restores/watch_replaces_retracted_stack.py`.
