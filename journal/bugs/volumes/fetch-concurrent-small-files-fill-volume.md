# Two fetches of small files could fill a volume with large clusters

Found by the author of the fix in `bugs/volumes/fetch-small-files-fill-volume.md`.

## How it showed

Two directories that each fitted an exFAT volume filled it together.

## Cause

Each compared its rounded size with the free space, and the ledger had only the packed size.

## Fix

A staged directory records the padding of the files that it has not written yet. When a listing arrives, its check
counts what the volume's other outputs still need, and every measurement for the ledger subtracts the padding from the
free space.

## Other attempts and what remains

On a volume without holes, the estimate of what other outputs need is too high. It is therefore used only if the padding
exceeds the slack that the ledger leaves. The padding of a directory that is resumed after a pause or a restart is not
counted.

## Test

The script, which fails without the fix.

## Cost

The later fetch exits 7 before it writes.
