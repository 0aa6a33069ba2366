# A watch kept an early share after files were moved in

## Found

By the tests of the fixes of watches, with `recheck_watch_keeps_early_share_of_moved_files.py`. Both the incomplete and
the finished share stayed listed.

## Cause

An added file had to be newer than all earlier ones, but a moved file keeps its creation time.

## Fix

A larger number of old files counts as a continuation too.

## Test

`early_share_is_retracted_after_an_older_file_is_moved_into_its_item`.

## Attempts and wrong guesses

None.

## Cost

None known.
