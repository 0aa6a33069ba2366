# A job that has all its pieces blocks the queue while its volume hangs

Found by the tests of the clients.

## How it showed

A job of lower priority, to the local disk, stays queued.

## Cause

A job that needs no peer always counts as making progress.

## Fix

Each attempt calls `statvfs` on its output directory once a second. While a call has lasted over 2 s, an attempt that
needs no peer counts as making no progress, so it stalls like one without a holder. The first idea, to report the progress
of local writes, was dropped: a long `fsync` of a healthy volume reports none.

A volume that answers `statvfs` from a cache while its writes hang is not detected.

## Test

The script `tests/scenarios/jobs/hung_volume_does_not_block_queue.py`, which fails with the build before the fix.

## Cost

One call a second for each running job, and one blocked thread for each job on a hung volume.
