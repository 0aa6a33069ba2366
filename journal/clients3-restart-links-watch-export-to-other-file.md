# After a restart, a watch made its export a version of an unrelated share

Found by the tester of the clients.

## How it showed

A manual share just before a stop had the name of a later export. The watch held the export, and after `touch`,
`--latest` of the manual share gave that export.

## Cause

The watch took each share of an earlier run that it had not polled yet for its own, by name.

## Fix

It takes over such a share only if the digest equals that of the item, or its marker shows a restore.

## Other attempts and what remains

The export is still held until `touch`, since a block-level restore looks the same.
`clients3_restart_holds_export_with_name_of_other_share.py` shows that, and is expected to fail. Recording the share
numbers at a stop has not been tried.

## Test

The script, which the tester saw fail without the fix. Its expectation that nothing is held has moved to `--strict`.

## Cost

After a block-level restore, or that of a backup of an earlier release, a directory or a changed file starts a new stack
if it was first shared after the backup.
