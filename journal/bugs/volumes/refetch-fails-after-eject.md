# A fetch failed after an earlier output was ejected

Found by the tests of fetches and outputs.

## How it showed

About 4 in 10 fetches exited 1 with a "corrupt" piece while the sharer was online.

## Cause

Each retry opened the unmounted output as a complete copy again.

## Fix

A failed read of an output is remembered, and the output is opened again only once that read succeeds.

## Test

The script, which needs a mount.

## Cost

None.
