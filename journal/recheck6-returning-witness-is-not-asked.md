# An omitted member gets its key late if the sharer first reaches only that member

Found by a tester who tried to break an earlier fix.

## How it showed

The member had no key 45 s after all devices were back. By the code, the next attempt comes after 10 minutes.

## Cause

`check_joiners` asks at fixed delays, and not when a witness becomes reachable.

## Fix

Not fixed, and not tried.

## Test

The script in `tests/reproductions/open`, which is expected to fail.
