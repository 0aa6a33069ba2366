# After a restart, a watch made its export a version of an unrelated share

Found by the tests of the clients.

## How it showed

A manual share just before a stop had the name of a later export. The watch held the export, and after `touch`,
`--latest` of the manual share gave that export.

## Cause

The watch took each share of an earlier run that it had not polled yet for its own, by name.

## Fix

It took over such a share only if the digest equaled that of the item, or its marker showed a restore. The export was
still held until `touch`, since a block-level restore looked the same.

Now the shares of a watch have [a mark](../restores/restore-links-export-to-manual-share.md), and it ignores those without
one. `marks_shares` in its state tells whether an earlier build may have made them, in which case it holds the export.

## Test

The script, which fails without the fix. It also expects that nothing is held.

## Cost

After a restore, a directory or a changed file starts a new stack if an earlier release first shared it after the backup.
