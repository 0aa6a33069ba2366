# A watch held an export whose mtime ended with the mark of a subscription

Found by a tester who tried to break an earlier fix.

## How it showed

An export with an mtime that ended with 317 µs was held.

## Cause

One in 10,000 mtimes with a resolution of microseconds does.

## Fix

A file whose ctime equals its mtime was written, and not marked.

## Other attempts and what remains

A copy that keeps such an mtime is still held, with a reason, until `touch`.

## Test

The script sets the mtime, so it stays an expected failure.

## Cost

None.
