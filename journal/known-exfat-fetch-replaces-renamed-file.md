# On exFAT, a fetch replaces a file that is renamed onto its path

Found by the author of the fix in `known-exfat-fetch-overwrites.md`.

## How it showed

A program that renames its file onto the output path between the reservation and the rename loses it.

## Cause

The volume has no hard links, and its rename can neither refuse to replace nor exchange.

## Fix

Not fixed. No descriptor reaches the replaced file. Writing into the reservation instead would show a partial output
under its final name.

## Test

The script in `tests/reproductions/open`, which is expected to fail.
