# Two limits of rescue and recovery did not suit real sizes

Found by a review of the code.

## How it showed

Neither was reproduced. A rescue's commit had 120 s whatever its size, and a holder closed the 33rd connection while 32
slow recoveries ran.

## Cause

The commit used the timeout of one batch, and one limit bounded both connections and memory.

## Fix

The commit gets 1 s more for each 2 MB. A holder keeps 256 connections, which take turns at 32 batches in memory.

## Other attempts and what remains

The check of `remove` still holds the replica's lock while it lists one device's holdings. That was not measured.

## Test

`commit_timeout_covers_a_read_of_80_gb_at_20_mb_per_second`. The connection limit has no test.

## Cost

None.
