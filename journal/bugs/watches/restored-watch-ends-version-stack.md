# After a restore, a watch did not link a new export to its share since the backup

Found by the tests of the operator's tools.

## How it showed

`fetch --latest` with the ID of the earlier share gave the old cut.

## Cause

The watch took over the shares since the backup only for items that were present, and remembered their latest version,
which identifies no stack once it is retracted.

## Fix

After a restore, it takes over the stack of every such name, by its first version.

## Other attempts and what remains

The choice of the first version is from reading, and has no test.

## Test

The script, which fails without the fix.

## Cost

An export was also linked to a manual share of the same name since the backup, until
[a later fix](../restores/restore-links-export-to-manual-share.md).
