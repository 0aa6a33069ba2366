# A watch ignored a rollback

## Found

By the tests of jobs, subscriptions and watches, with `automation_watch_ignores_rollback.py`. An earlier export was put
back with its mtime, and `--latest` still delivered the withdrawn one.

## Cause

The state was the set of all fingerprints ever seen.

## Fix

The state has only the latest fingerprint of each item.

## Test

`content_decides_whether_an_item_with_an_old_mtime_is_shared`.

## Attempts and wrong guesses

None.

## Cost

The state has a record for each item instead of one hash.
