# A running fetch to a dead network volume blocked other uploads

Found by a search for the mistake of `bugs/volumes/hung-volume-blocks-uploads.md`.

## How it showed

A peer asked for pieces of a half-fetched output whose volume hung. It then got nothing of a file on the local disk for
75 s, in 2 of 2 runs.

## Cause

Only published outputs were read with a timeout.

## Fix

Uploads read staged outputs with that timeout too, which keeps the piece.

## Other attempts and what remains

Local readers keep waiting, because a slow drive would otherwise fail a playback.

## Test

The script, which passed 3 of 3 runs.

## Cost

One thread switch for each piece that is uploaded from a staging and not from memory.
