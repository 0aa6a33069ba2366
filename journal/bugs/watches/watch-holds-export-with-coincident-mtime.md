# A watch held an export whose mtime ended with the mark of a subscription

Found by a test that tried to break an earlier fix.

## How it showed

An export with an mtime that ended with 317 µs was held.

## Cause

One in 10,000 mtimes with a resolution of microseconds does.

## Fix

The mark is 317.3 µs, which no time in microseconds has. It counts only in the first two steps of 10 ms of a second,
which the first two names of a share get, or if the name has that second as its timestamp.

## Other attempts and what remains

The first fix exempted a file whose ctime equals its mtime. That missed copies, and [caused a
leak](watch-shares-output-where-ctime-is-mtime.md). Requiring a retraction in the log would pass the script, but a
large group always has one. A mark in the mtime cannot be unique: by calculation, one in 5 million times of NTFS or SMB,
and one in 500 million times in nanoseconds, is still held until `touch`.

## Test

The script, which fails without the fix. It now has three mtimes, so that each half of the fix is needed.

## Cost

A volume that rounds to microseconds loses the mark.
