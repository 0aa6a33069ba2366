# The advice for a held directory did not work

Found by a test that tried to break an earlier fix.

## How it showed

`waiting_reason` advised `touch` on a held directory, which stayed held.

## Cause

A fingerprint omits the times of directories.

## Fix

The advice names a file in the directory. The script now follows the advice that it is given.

## Other attempts and what remains

Letting the directory's own mtime release it was rejected: Finder changes that by writing `.DS_Store`, which would share
a private directory.

## Test

The script, and its control.

## Cost

None.
