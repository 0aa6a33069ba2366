# Restoring a backup of an earlier release made a watch share its exports again

Found by the tests of the operator's tools.

## How it showed

After an upgrade, two exports and a retraction, the restore of a `62e5c46` backup listed both exports again.

## Cause

The migration took the reconciled log's share numbers as known, and every item that was newer than the state file's
mtime as a new export. A restore keeps that mtime.

## Fix

The migration reads the share numbers before the catch-up, and holds items that are older than the state file's ctime.

## Test

`restored_state_of_an_earlier_release_holds_the_exports_since_its_backup`, and the script.

## Cost

Exports that wait during a move of the data directory before the upgrade need `touch`.
