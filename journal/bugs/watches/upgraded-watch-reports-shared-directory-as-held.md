# After the upgrade, a `chmod` makes a watch call a shared directory "not shared"

Found by the tester of the operator's tools.

## How it showed

A watch of `62e5c46` had shared a directory. After the upgrade and a `chmod`, it held that directory as a possible copy, and
advised a `touch`, which shares it again. The upgrade alone shares nothing.

## Cause

A migrated directory has no digest, so a change of only its ctimes cannot be told from other content.

## Fix

Not fixed, and not tried. The migration could hash each directory once, which would read every export again.

## Test

`tests/scenarios/upgrades/xfail_upgraded_watch_knows_shared_directory_after_chmod.py` is expected to fail.
