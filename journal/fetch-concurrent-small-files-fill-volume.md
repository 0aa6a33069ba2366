# Two fetches of small files can fill a volume with large clusters

Found by the author of the fix in `fetch-small-files-fill-volume.md`.

## How it showed

Two directories that each fitted an exFAT volume filled it together.

## Cause

Each compares its rounded size with the free space, and the ledger has only the packed size.

## Fix

Not fixed. The reservation has to grow when the listing arrives. That has not been tried.

## Test

The script in `tests/reproductions/open`, which is expected to fail.
