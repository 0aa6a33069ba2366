# `--mhl` certified a file that was edited during hashing

Found by the tests of fetches and outputs.

## How it showed

The user saved a file of the output while an earlier one was hashed. The manifest recorded the edit as original.

## Cause

A job compared its fingerprint only before hashing, and a foreground fetch never did.

## Fix

The fingerprint is taken in the staging, before the output is visible. Both kinds of fetch compare it before and after
hashing.

## Other attempts and what remains

An edit that restores both size and mtime is not seen. The ctime was rejected, because tagging a file changes it.

## Test

`edit_during_hashing_leaves_no_manifest`. The script passed.

## Cost

One more scan of the output's metadata.
