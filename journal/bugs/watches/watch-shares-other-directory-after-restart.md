# A watch published a directory that took its path while the daemon was off

Found by the tests of the clients.

## How it showed

An older directory of the same volume was renamed to the watched path, and its files were shared.

## Cause

It passed for a recreated one, because the stored time of the last listing advanced only with other changes of the
state.

## Fix

Each poll stores that time as the mtime of `ID.listed`.

## Other attempts and what remains

A directory that is both created and moved there while the daemon is off still counts as recreated.

## Test

The script, and its control.

## Cost

One unsynced update of an inode for each poll.
