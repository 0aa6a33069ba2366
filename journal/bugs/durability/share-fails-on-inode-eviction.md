# An unchanged exFAT card failed as "changed"

Found by the tests of fetches and outputs.

## How it showed

The share failed after the kernel had evicted the card's inodes during sealing.

## Cause

exFAT stores no inode numbers, and a new number counted as a replaced file.

## Fix

A new inode number is accepted unless the volume is known to keep them. Size, mtime and ctime are still compared, and
such a source is read twice.

## Test

The script, which needs exFAT.

## Cost

None beyond that second read.
