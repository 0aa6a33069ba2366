# `--include-existing` skips a delivered directory that has lost a link

Found by a tester who tried to break an earlier fix.

## How it showed

A symbolic link or an empty directory was deleted from a delivered directory. A new subscription with `--include-existing`
fetched nothing, as it did before the checks of earlier outputs.

## Cause

The record of an output notices only changes of regular files.

## Fix

Not fixed. Comparing the mtime of the root noticed it there, but [fetched every opened directory
again](include-existing-fetches-opened-directory-again.md). Inspecting the other items was not tried. `fetch`
delivers the directory.

## Test

`tests/scenarios/subscriptions/xfail_include_existing_notices_deleted_link.py` is expected to fail.
