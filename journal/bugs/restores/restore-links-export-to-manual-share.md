# After a restore, a watch links an export to an unrelated share of the same name

Found by a test that tried to break an earlier fix.

## How it showed

`ProjectA/final.bin` was shared by hand after the backup. After the restore, the export `ProjectB/final.bin` became its
version 2, and `--latest` delivered it.

## Cause

A regression of `bugs/watches/restored-watch-ends-version-stack.md`: each own share since the backup starts a stack by its
name alone. The log does not show which shares a watch made.

## Fix

A watch appends a 16-byte mark to the sealed record of each share, where every release ignores trailing bytes. It is a
hash of the device's signature of the item's path, so the device can recompute it from its key alone. A watch takes over
an unknown share only if it has that mark, or the bytes of the item. It examines every unknown share of a name, since a
manual share can follow its own.

## Other attempts

Undoing the earlier fix makes `--latest` deliver the older cut after every such restore. A file beside the data
directory would be lost with the disk. A plain hash of the path would let members confirm a guessed path. A further
kind of direct wrap would have changed the log crate and each reader of recipients.

## Test

`restored_watch_continues_its_own_shares_and_no_manual_share_of_the_same_name`, and the script
`tests/scenarios/restores/watch_does_not_link_export_to_manual_share.py`, which fails without the fix.

## Cost

One signature and 16 bytes for each share of a watch, which take a further wrap of 114 bytes only if the padding is
shorter. A share since the backup has no mark if an earlier build made it, or if its attributes fill the record. A
changed or absent item of such a share starts a new stack after a restore.
