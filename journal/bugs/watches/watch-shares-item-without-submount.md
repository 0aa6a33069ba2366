# A watch shared an item without its unmounted footage

## Found

By the tests of faults that users of similar tools have reported, with `reports_watch_shares_item_without_submount.py`.
While a volume inside an item was unmounted, the remainder became the latest version.

## Cause

Only the volume of the watched directory was checked.

## Fix

A fingerprint lists the mount points in its item. The item waits with an error while one of these, or one of
`/etc/fstab`, is an empty, unmounted directory.

## Test

`item_waits_for_a_volume_inside_it_and_a_second_mount_is_no_separate_directory`.

## Attempts and wrong guesses

None.

## Cost

The mount point of a volume that has left for good must be deleted.
