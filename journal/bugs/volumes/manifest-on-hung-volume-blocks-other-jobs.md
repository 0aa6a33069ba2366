# A manifest on a hung volume blocked those of other jobs

Found by the tests of the clients.

## How it showed

A second job with `--mhl`, to the local disk, stayed queued.

## Cause

One manifest at a time was written for all volumes.

## Fix

One at a time is written on each volume.

## Other attempts and what remains

The job on the hung volume still cannot be cancelled.

## Test

The script, which fails without the fix.

## Cost

None.
