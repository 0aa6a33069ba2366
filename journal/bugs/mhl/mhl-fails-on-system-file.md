# A thumbnail failed `--mhl`

Found by the tests of the fixes of outputs.

## How it showed

`@eaDir` and `Thumbs.db` appeared during hashing, and the fetch exited 1 without a manifest.

## Cause

The fix of `bugs/mhl/mhl-records-changed-output.md` compared the fingerprint after hashing, and that covered system items.

## Fix

The fingerprint omits them.

## Test

`system_items_do_not_change_the_media_fingerprint`.

## Cost

A job that is upgraded between its output and its manifest fails if that output has such items.
