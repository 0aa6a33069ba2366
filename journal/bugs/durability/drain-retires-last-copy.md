# `drain` retired a machine with the last cached copy

Found by the tests of the operator's tools.

## How it showed

Both pinned holders were lost and removed. `drain` on a seeder exited 0 at once, seconds before the seeder would have
pinned its copy.

## Cause

The count of a drain had only pinned copies.

## Fix

It includes a complete copy whose file has no pin on a device that is present, so the drain waits for the pin and its
handover.

## Test

`drain_is_incomplete_while_a_cached_copy_is_the_last_one`.

## Cost

None.
