# Replacing a lost version by name forks its stack

Found by a tester who tried to break an earlier fix.

## How it showed

`62e5c46` then finds the latest version ambiguous.

## Cause

`--replaces NAME` selects among the versions that are not lost, so the link skips the lost one.

## Fix

Not fixed. It could link to the lost version. That has not been tried.

## Test

The script in `tests/reproductions/open`, which is expected to fail.
