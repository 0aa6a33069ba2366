# A watch shared a temporary file of rsync

## Found

By the tests of faults that users of similar tools have reported, with `reports_watch_shares_rsync_temporary_file.py`.
A card was shared with `.C002.R3D.a8Xk2Q` in place of a clip.

## Cause

Temporary files were known only by five extensions.

## Fix

A hidden name with an extension and a suffix of six letters and digits holds its item. A suffix of only lower-case
letters or only digits does not, which misses about 1 in 180.

## Test

`placeholders_and_preallocated_files_are_incomplete`.

## Attempts and wrong guesses

None.

## Cost

A file that a killed rsync left must be deleted. The error names it.
