# A watch published another drive

## Found

By the tests of jobs, subscriptions and watches, with `watches/ignores_other_drive_at_mount_point.py`. A second drive was
mounted at the path of the watched one, and its year-old files were shared with the group.

## Cause

A volume was identified only by the path of its mount point.

## Fix

The state has the directory's inode and creation time, and its volume's ID and creation time. If they change, every item
without a matching record is held and named. A volume without these values is recognized only by an unchanged item.

## Test

`items_of_a_directory_that_replaces_the_watched_one_are_held` and
`only_a_stable_identifier_proves_that_a_directory_is_the_same`.
The script is `tests/scenarios/watches/ignores_other_drive_at_mount_point.py`, because it mounts real volumes.

## Attempts and wrong guesses

I rejected device numbers without trying them: two drives get the same one in turn. I first relied on the creation time
of the root, which is zero on the ext4 volume of the test machine.

## Cost

An item that is held needs `touch` before it is shared. That includes exports that arrive during an outage of a volume
without identifiers, if no recorded item remains on it.
