# A watch shared a sequence with a gap

## Found

By the tests of jobs, subscriptions and watches, with `automation_watch_shares_unfinished_media.py`. Frames named
`shot_0001_beauty.png` were shared with two missing, and so was a half-written preallocated WAV file.

## Cause

Only a number at the end of a name counted, and only movies were checked for a final hole.

## Fix

The last field of 4 to 7 digits counts if the name ends with no number or with a version. [The hole has its own
entry](watch-shares-preallocated-copy.md).

## Test

`gaps_count_only_in_frame_sequences`.

## Attempts and wrong guesses

None.

## Cost

Stills with such names and a gap in their numbers now wait too.
