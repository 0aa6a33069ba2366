# A move with tar published old exports

## Found

By the tests of the operator's tools, with `restores/watch_shares_no_old_exports_after_tar_migration.py`. After a move with `tar`,
which rounds mtimes, a watch shared every item, private ones too, and an old cut became the latest.

## Cause

Any change of the nanoseconds of an mtime made an item new.

## Fix

A shared item is compared by the digest of its bytes. One that was never shared is unchanged if it has the same paths
and sizes and its mtime was only rounded.

## Test

`content_decides_whether_an_item_with_an_old_mtime_is_shared`.
The script is `tests/scenarios/restores/watch_shares_no_old_exports_after_tar_migration.py`, because it also moves the data directory.

## Attempts and wrong guesses

I considered hashing the existing items too, but that reads a whole archive that the user did not ask to share.

## Cost

A directory is read once more after sealing, and a shared item again whenever only its times change.
