# A watch held a padded AIFF file for good

## Found

By a test of an earlier release, with `watches/shares_complete_audio_with_inexact_size.py`. A complete file with ten zero bytes after
its end was never shared.

## Cause

Bytes after the outer chunk had to be another chunk.

## Fix

Fewer than 4,096 zero bytes may follow it.

## Test

`placeholders_and_preallocated_files_are_incomplete`.
The script is `tests/scenarios/watches/shares_complete_audio_with_inexact_size.py`, because it also has a file without its last pad byte.

## Attempts and wrong guesses

None.

## Cost

None known.
