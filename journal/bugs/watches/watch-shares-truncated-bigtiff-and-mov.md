# A watch shared truncated BigTIFF and QuickTime files

## Found

By a test of an earlier suspicion, with `followup_watch_shares_truncated_bigtiff_and_mov.py`. Half of a
BigTIFF file, or of a movie without `ftyp`, was shared.

## Cause

Their signatures were unknown, and an unknown format counts as complete.

## Fix

Both are checked. A movie without `ftyp` also needs the extension of a container.

## Test

`big_tiff_is_incomplete_until_it_has_its_last_strip` and `placeholders_and_preallocated_files_are_incomplete`.

## Attempts and wrong guesses

None.

## Cost

None known.
