# A watch shared a preallocated copy

## Found

By the tests of faults that users of similar tools have reported, with `reports_watch_shares_preallocated_copy.py`. A
WAV and a DPX file whose last three quarters were not written yet were shared, and stayed listed.

## Cause

Only QuickTime files were checked for a final hole.

## Fix

Every known format is. ZFS can make such a hole from silence or black pixels, so on a volume that is not known to keep
zeros the wait ends after 10 minutes. A volume that reports no holes gives no evidence.

## Test

`placeholders_and_preallocated_files_are_incomplete`.

## Attempts and wrong guesses

I rejected retracting a share whose zeros were filled later: a stem with sound in place of silence is a new export.

## Cost

A sparse copy of a complete file that ends with zeros waits, and is named in the error of the rule.
