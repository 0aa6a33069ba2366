# An admin in the minority of a partition removes every holder of a saved file

Found by a tester who tried to break an earlier fix.

## How it showed

Two of five running devices were cut off, one of them the only admin's. The other three saved a cut. The admin removed all
three without `--force`, and the cut was not listed after the heal.

## Cause

A device needs a quorum only after a start or a wake, and the checks cover only the files of its index.

## Fix

Not fixed. The admin's device cannot tell a target that is beyond a partition from one that sleeps. It could demand a quorum
of answers whenever a target is silent, which would refuse ordinary removals while most laptops sleep. That was not built.

## Test

`tests/scenarios/removal/xfail_ready_minority_cannot_remove_last_holders.py` is expected to fail.
