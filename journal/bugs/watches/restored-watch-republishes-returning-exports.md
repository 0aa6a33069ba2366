# After a restore, a watch republished a retracted export that was copied back later

Found by the tests of the operator's tools.

## How it showed

The data directory was restored and the daemon started. The media returned afterwards, and a retracted cut was listed
again.

## Cause

The watch examined only the items that were present at its first listing after the restore.

## Fix

The state keeps the period from one hour before the last listing of the backup until the restore. An unrecognized item
with an mtime in it is held, whenever it arrives.

## Other attempts and what remains

Holding every item that is older than the restore would hold all archive footage for good. An export is therefore still
shared again if it returns late and its mtime is older than that period, or was not kept by the copy.

## Test

The script, which fails without the fix.

## Cost

A file that was written in that period and is moved into the directory later needs `touch`.
