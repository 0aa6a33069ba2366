# A watch held the exports of a recreated directory

Found by a test that tried to break an earlier fix.

## How it showed

After a restart while offline, new exports were held as those of another directory.

## Cause

The time of the last listing was the mtime of `ID.volume`, which the check of the volume also writes.

## Fix

It has a file of its own.

## Test

The script, and its control.

## Cost

None.
