# `subscribe --include-existing` skipped the files whose jobs of a removed rule were cancelled

Found by the tests of the clients.

## How it showed

After `unsubscribe` and `jobs cancel`, a new subscription with `--include-existing` queued no job for that file, and
showed no error.

## Cause

Every job of a subscription in the directory counted as the delivery, also a cancelled one.

## Fix

The state of such a rule has the ID of the newest job at its addition. It ignores the cancelled jobs up to that one.

## Other attempts

Ignoring every cancelled job would undo a cancellation after a crash between the creation of a job and its record.

## Test

The script `tests/scenarios/subscriptions/include_existing_fetches_cancelled_files.py`, which fails without the fix.

## Cost

One field in the state, which earlier releases ignore.
