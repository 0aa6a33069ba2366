# A waiting `--include` blocked an unmount

Found by the tests of fetches and outputs.

## How it showed

`umount` failed for 30 s while the only seeder was offline.

## Cause

The root of the staged tree stayed open, because a selection has no checkpoints.

## Fix

Each chunk closes the descriptors that it has opened.

## Test

The script, which needs a mount.

## Cost

One `open` and `close` for each chunk.
