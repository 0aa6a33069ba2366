# A job that has all its pieces blocks the queue while its volume hangs

Found by the tester of the clients.

## How it showed

A job of lower priority, to the local disk, stays queued.

## Cause

A job that needs no peer always counts as making progress.

## Fix

Not fixed, and not attempted for lack of time. The progress of its local writes would have to be reported.

## Test

The script in `tests/reproductions/open`, which is expected to fail.
