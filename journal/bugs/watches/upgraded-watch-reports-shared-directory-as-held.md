# After the upgrade, a `chmod` makes a watch call a shared directory "not shared"

Found by the tests of the operator's tools.

## How it showed

A watch of `62e5c46` had shared a directory. After the upgrade and a `chmod`, it held that directory as a possible copy, and
advised a `touch`, which shares it again. The upgrade alone shares nothing.

## Cause

A migrated directory has no digest, so a change of only its ctimes cannot be told from other content.

## Fix

The watch compares the directory with its share, as a job does with an existing output, and then records a digest. If no holder delivers the share in time, it is held as before.

| Rejected | Why |
|---|---|
| Hash each directory at the migration | Every upgrade would read every export again |
| Compare the packed stream with the digest in the log | Needs no holder, but covers the executable bit, so `chmod -R 775` would differ |
| Trust equal sizes and mtimes | Misses an edit that keeps the mtime |

The comparison downloads a share that this device no longer stores. The share's table of digests could avoid that.

## Test

`tests/scenarios/upgrades/upgraded_watch_knows_shared_directory_after_chmod.py`, which failed before the fix.
