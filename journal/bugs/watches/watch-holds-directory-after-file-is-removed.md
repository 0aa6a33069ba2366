# A watch held a directory after a stray file had left it

Found by the tests of the clients.

## How it showed

A stray file made version 2, and the watch retracted version 1 as an early share. After the file's deletion the item was
held, so `--latest` kept delivering the stray file.

## Cause

The guard against rollbacks to a retracted state took the watch's own retraction for a user's.

## Fix

The watch forgets a version that it retracts itself.

## Test

The script, and its control.

## Cost

None.
