# Pausing one job failed another

Found by the tests of clients.

## How it showed

A whole job of a directory was paused. An `--include` job of that share failed with "the stored copy was deleted,
truncated or lost". An earlier run under faults had shown the same message.

## Cause

A piece arrived after the paused copy was closed, and the error of that only target ended the session of all readers.

## Fix

That of `bugs/outputs/failing-fetch-ends-other-readers.md`.

## Test

That bug's script, which needs no race. This one passed too.

## Cost

None.
