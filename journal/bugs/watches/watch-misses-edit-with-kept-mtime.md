# A watch missed an edit that kept the mtime

## Found

By the tests of faults that users of similar tools have reported, with `reports_watch_misses_edit_with_kept_mtime.py`.
A corrected timecode with the same size and mtime was never shared.

## Cause

The ctime delayed a share, but was no part of the stored fingerprint.

## Fix

A new ctime makes the watch compare the digest of a shared item. Without a stored digest, as for a directory that an
earlier release shared, the item is held and named.

## Test

`content_decides_whether_an_item_with_an_old_mtime_is_shared`.

## Attempts and wrong guesses

None.

## Cost

A new mode or extended attribute causes one read of the item.
