# On exFAT, a fetch replaces a file that is renamed onto its path

Found by the author of the fix in `bugs/volumes/exfat-fetch-overwrites.md`.

## How it showed

A program that renames its file onto the output path between the reservation and the rename loses it.

## Cause

The volume has no hard links, and its rename can neither refuse to replace nor exchange.

## Fix

Not fixed. No descriptor reaches the replaced file. Writing into the reservation instead would show a partial output
under its final name.

No fix keeps the other promises. A name can get content in three ways, and each was tried on exfat-fuse:

| Way | Result |
|---|---|
| Give existing content a name, unless that is taken | `RENAME_NOREPLACE` and `RENAME_EXCHANGE` fail with `EINVAL`, `link` with `EPERM`, `symlink` with `ENOSYS`, and `O_TMPFILE` with `ENOTSUP` |
| Keep others from the name during a plain rename | Neither `flock` nor mode 0 stops a rename onto the reservation. A directory does, but also stops the fetch's own with `EISDIR` |
| Create the name with `O_EXCL`, and fill it | `FICLONE` fails with `ENOTSUP`, so that is a copy. It needs twice the space, and shows a partial cut under its final name for minutes, or for good after a crash |

Polling the path from a second thread during the rename would pass the script, which delays that call, but not close the
race. The other program has to rename onto a path that exists, between two consecutive system calls of the fetch.

## Test

The script `tests/scenarios/outputs/xfail_fetch_keeps_file_renamed_meanwhile_on_exfat.py`, which is expected to fail.
