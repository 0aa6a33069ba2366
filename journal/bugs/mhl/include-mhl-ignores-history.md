# `--include --mhl` ignored the share's history

Found by the tests of earlier suspicions.

## How it showed

A corrupt clip of an offloaded card was fetched alone, and got a new history as original.

## Cause

The manifest step saw only the output, which lacked `ascmhl`.

## Fix

The unselected histories above the selected files are downloaded into memory, and the staged files are verified against
them. A mismatch exits 1 and writes nothing.

## Other attempts and what remains

Adding `ascmhl` to the selection was rejected: the output would have items that were not asked for, and a history of
missing files.

## Test

`selection_with_a_manifest_is_verified_against_the_history_of_the_share`. The script passed.

## Cost

The download of those histories, and one more read of the selection.
