# `remove` loses a retracted file whose stopped holder has a longer grace period

Found by a tester who tried to break an earlier fix.

## How it showed

The admin's device had a shorter `grace_period` than the last holder of a retracted file, which was off. `remove` exited
0, and `recover` failed.

## Cause

The check drops retractions that are older than the local setting. The log has neither a holder's setting nor its
deadline.

## Fix

Not fixed, unless the holder has run after the end of the local grace period.

## Other attempts and what remains

Counting every pin that a stopped device announces would refuse the removal of each laptop that was off when a file
expired, which is the usual case. A device would have to publish its grace period in the log. That has not been tried.

## Test

The script in `tests/reproductions/open`, which is expected to fail.
