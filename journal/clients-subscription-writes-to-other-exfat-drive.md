# A subscription cannot tell two exFAT drives apart on Linux

Found by the tester of the clients.

## How it showed

Another exFAT drive at the same mount point gets the deliveries. Nothing on it is overwritten.

## Cause

Through FUSE, such a volume has neither an ID nor creation times.

## Fix

Not fixed. Holding the deliveries after every remount would stop subscriptions that work. A marker file in the user's
directory has not been tried.

## Test

The script in `tests/reproductions/open`, which is expected to fail.
