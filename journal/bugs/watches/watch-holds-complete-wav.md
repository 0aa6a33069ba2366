# A watch held a padded WAV file for good

## Found

By a test of an earlier release, with `watches/shares_complete_audio_with_inexact_size.py`. A complete file that was padded to a sector
was never shared.

## Cause

Bytes after the outer chunk had to be another chunk.

## Fix

Fewer than 4,096 zero bytes may follow it.

## Test

`unusual_but_finished_forms_are_complete`.
The script is `tests/scenarios/watches/shares_complete_audio_with_inexact_size.py`, because it also has a RIFF size that counts its own header.

## Attempts and wrong guesses

None.

## Cost

None known.
