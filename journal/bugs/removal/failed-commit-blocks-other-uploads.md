# A failed commit delays a removed device's other uploads

Found by a test that tried to break an earlier fix.

## How it showed

A receiver lost a piece during an upload, and its commit failed. Another holder of that file returned before the retry. The
next file then arrived after 63 s, at another receiver, instead of 4.8 s.

## Cause

A regression of [the timeout of that commit](rescue-stalls-at-its-commit.md). The upload stays recorded as unfinished,
so its receiver takes no other file from that device for 10 minutes.

## Fix

`answer_offer` clears that record as soon as all pieces have arrived. The record keeps an uploader from causing evictions without sending
anything, and this one has sent the whole file. The timeout stays, because the stall that it ends is worse.

## Test

`tests/scenarios/removal/failed_rescue_commit_does_not_block_other_uploads.py`, which was an expected failure before.
