# An incremental backup that preserves access times counts as a restore

Found by a test that tried to break an earlier fix.

## How it showed

`tar --atime-preserve --newer-mtime` read the files of an idle daemon. After a restart, it and one other of three devices
stayed `isolated`.

## Cause

A regression of the commit counter. Resetting the atime changes the ctime, and a ctime that differs from the mtime is the
sign of a restore in place.

## Fix

The running daemon sets the mtime again, every 10 s and when it stops, if the two differ.

## Other attempts and what remains

Requiring a new inode was rejected, because it would miss `rsync --inplace`. Such a backup of a stopped daemon still counts
as a restore, as does any that resets the atime of the identity file. That costs only the device's vote until it has caught
up.

## Cost

One `fstat` every 10 s.

## Test

`tests/scenarios/restores/incremental_backup_is_no_restore.py`.
