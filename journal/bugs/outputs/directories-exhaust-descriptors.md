# Concurrent fetches of directories exhausted the descriptors

Found by the tests of the read-back.

## How it showed

With a hard limit of 256 descriptors, 2 of 8 and 8 of 12 concurrent fetches of 300 frames failed with "Too many open files". `8964bde` peaks at 45 descriptors with 12.

## Cause

A guarded directory kept its last 32 files open, as only volumes that fill holes had done.

## Fix

It keeps two. 12 fetches peak at 82 descriptors.

## Test

`outputs/concurrent_directories_fit_descriptor_limit.py` fails without the fix.

## Cost

More changes of modes while pieces of over two large files alternate. 1,500 frames took 2.0 to 2.2 s before and after, behind a limit of 60 MB/s. It was not timed on a fast link.
