# A blocked log hung fetches and the daemon's stop

Found by the tests of public bug reports.

## How it showed

After Ctrl-S in the daemon's terminal, `fetch --timeout 3` did not return, and SIGTERM did not stop the daemon.

## Cause

Each task wrote its log lines to stderr itself.

## Fix

A thread of `tracing-appender` writes them. It keeps 10,000 lines, and drops later ones.

## Test

The script, and its control.

## Cost

A crash can lose the last lines. One more dependency.
