# A retraction dropped the keys of later reshares

Found by the tests of durability.

## How it showed

After 100 reshares and a retraction, a device that had fetched the file could not recover it.

## Cause

A holder kept an arbitrary 32 of the file's `Grant` entries.

## Fix

The bound is now 3.5 MB, which one reply can carry.

## Test

`retracted_copy_keeps_the_grants_of_many_reshares`.

## Cost

Larger records for such files. Grants beyond that size are still dropped.
