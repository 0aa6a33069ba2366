# A removed watch cannot be added again while its directory is read-only

Found by a test that tried to break an earlier fix.

## How it showed

`watch` exited 1 with "cannot delete .reelswarm-unwatched-...".

## Cause

A regression of `bugs/watches/revived-watch-shares-later-arrivals.md`: the new rule has to delete the marker of the removal.

## Fix

The new state records the mtime of each marker that it cannot delete, and the watch ignores a marker with that mtime.
A removal replaces an existing marker, so that it counts again.

## Other attempts

The inode and the ctime were the first idea. A remount or a `chown` can change them, which would stop the watch.

## Test

`tombstone_on_a_read_only_volume_is_superseded_until_the_next_removal`, and the script `tests/scenarios/watches/can_be_readded_on_read_only_volume.py`,
which fails without the fix.

## Cost

If the directory is still read-only at the next removal, only the marker beside the data directory records it.
