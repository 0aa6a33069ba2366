# A removed watch cannot be added again while its directory is read-only

Found by a tester who tried to break an earlier fix.

## How it showed

`watch` exited 1 with "cannot delete .reelswarm-unwatched-...".

## Cause

A regression of `operator-revived-watch-shares-later-arrivals.md`: the new rule has to delete the marker of the removal.

## Fix

Not fixed, and not tried. The state could record the marker's inode and ctime as superseded.

## Test

The script in `tests/reproductions/open`, which is expected to fail.
