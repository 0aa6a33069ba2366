# An emptied device voted after a restart

Found by the author of the earlier fix, by reading it.

## How it showed

A storage device lost its database, copied the index of a stale laptop and restarted. The laptop became `ready`, and
fetched a retracted cut.

## Cause

A database counted as lost only while it had no `Machine` or `Holdings` entry, and the copy has both.

## Fix

The local record `index-origin` is committed no later than the first copied entry, and deleted once the device is up to
date.

## Test

The script, which failed before the fix, and its control.

## Cost

One more write when a device first reaches the group.
