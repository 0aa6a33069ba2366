# A cancelled fetch keeps its plaintext while it is sealed into the cache

Found by a reader of the code.

## How it showed

With delayed writes to the store, the staging stayed for over 10 s. Tens of GB would take minutes.

## Cause

The promise both removes a staging within 10 s and reuses its pieces, and the second needs one pass over them.

## Fix

Not fixed. A time limit would discard most of a large download at each `--timeout`, so that a repeated command might
never finish. The staging is readable only by its owner, and a retraction removes it at once.

## Test

The script in `tests/reproductions/open`, which is expected to fail.
