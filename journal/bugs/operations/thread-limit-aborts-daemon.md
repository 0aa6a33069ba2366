# A share aborted the daemon at the limit of threads

Found by the tests of public bug reports.

## How it showed

With `RLIMIT_NPROC` used up, a share of 8 MiB aborted the daemon.

## Cause

The search for a delta base panicked when it could not start a thread.

## Fix

The calling thread reads samples too, and threads that cannot start are left out. No other product code panics on that
error.

## Test

The script, which shows the bug only in some runs.

## Cost

None.
