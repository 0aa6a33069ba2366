# A watch silently ignored a replaced frame of an existing directory

Found by the tests of the clients.

## How it showed

After `unwatch` and `watch`, `cp -p` replaced a frame with an older one of equal size. Nothing was shared or reported.

## Cause

Without a digest, a directory passed for a copy of itself if its latest mtime was unchanged.

## Fix

A fingerprint covers every mtime to 2 s. If that differs, the item is held, and `waiting_reason` names it.

## Other attempts and what remains

Sharing it was rejected: a private directory that was copied back with rounded times would be published.

## Test

The script, and its control.

## Cost

None.
