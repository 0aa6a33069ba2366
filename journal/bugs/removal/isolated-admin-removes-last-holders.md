# An admin without a quorum removes every holder of a saved file

Found by a test that tried to break an earlier fix.

## How it showed

Two devices were off while three others saved a cut. Those three stopped, and the two started as `isolated`. All three
removals exited 0 without `--force`, as `doctor` had advised.

## Cause

Any answered ping counted as a connection to the group, also from an equally stale device. The checks then covered only the
files of the stale index.

## Fix

An unforced removal requires the state `ready`, and waits 10 s for it if a device answers. `doctor` no longer advises a
removal.

## Cost

A restarted minority needs `--force` to remove dead devices.

## Test

`tests/scenarios/removal/isolated_admin_cannot_remove_last_holders.py`.
