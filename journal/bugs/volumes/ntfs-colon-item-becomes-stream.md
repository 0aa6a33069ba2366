# An item with a colon vanished on NTFS

Found by the tests of earlier suspicions.

## How it showed

With `streams_interface=windows`, the fetch exited 0, but `a.mov:alt` had become an alternate data stream.

## Cause

A successful exclusive creation was taken as proof of a directory entry.

## Fix

Each staged directory is listed and compared with the share, once its entries exist and again before the publication.
The output's own name is checked in the same way. Case, normalization and system items are ignored, because volumes
change those.

## Test

The script, which needs NTFS.

## Cost

Each staged directory is listed several times.
