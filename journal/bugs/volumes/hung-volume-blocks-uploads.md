# A dead network volume blocked the uploads of other files

Found by the tests of fetches and outputs.

## How it showed

A peer got nothing of a file on the local disk for 75 s.

## Cause

The link's queue waited without a timeout for a piece of an output on that volume.

## Fix

Reads of a published output run on a worker thread with a timeout of 10 s (`plaintext/volume_access.rs`). While one is
overdue, further reads of that volume fail at once. The record stays, so the output returns with its volume.

## Test

`blocked_access_fails_only_its_own_volume_and_only_until_it_returns`, and the script.

## Cost

One thread switch for each read of a published output, and one copy for each read of a base.
