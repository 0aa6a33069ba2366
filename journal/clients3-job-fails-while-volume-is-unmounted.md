# A manual job fails if its drive is not mounted at the start

Found by the tester of the clients.

## How it showed

After a reboot, the job needs `jobs resume`.

## Cause

Only the jobs of subscriptions are retried.

## Fix

Not fixed, and not attempted for lack of time. An existing test expects the failure, so waiting is a change of
behaviour.

## Test

The script in `tests/reproductions/open`, which is expected to fail.
