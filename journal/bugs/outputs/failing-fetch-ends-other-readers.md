# One full drive failed a fetch to another

Found by the tests of fetches and outputs.

## How it showed

A `fetch --include` to the local disk exited 7 when the whole fetch of that share filled a drive.

## Cause

A piece that no target took closed the session of all readers.

## Fix

While the file has readers, the piece is requested again, and only the fetches of the failed targets end.

## Test

The script, which needs a small volume.

## Cost

None.
