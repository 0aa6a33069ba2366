# Two partitioned admins can both have a majority if one removes a third admin

Found by a tester who tried to break an earlier fix.

## How it showed

Both removals passed, and the saved file had no holder.

## Cause

The targets are subtracted from the voters, so the two sides count in different sets.

## Fix

Not fixed. Counting the targets would refuse the removal of a dead founder in a group of two admins.

## Test

The script in `tests/reproductions/open`, which is expected to fail.
