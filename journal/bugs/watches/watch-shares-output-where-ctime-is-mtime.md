# A watch published a retracted output on a volume without ctimes

Suspected by a reader of an earlier fix, and reproduced with `bindfs --ctime-from-mtime`.

## How it showed

A subscription wrote a cut into the watched directory, its sharer retracted it, and the watch shared it again.

## Cause

The watch ignored the mark of a file whose ctime equals its mtime. Some volumes report that for every file.

## Fix

The exemption is gone, since [the new mark](watch-holds-export-with-coincident-mtime.md) does not need it.

## Other attempts and what remains

The first suspicion was a loop of shares. By reading, a listed share is recognized without the mark, so only retracted ones
were affected.

## Test

The script, which fails without the fix.

## Cost

None.
