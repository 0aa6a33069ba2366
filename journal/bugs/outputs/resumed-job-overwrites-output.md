# A resumed job overwrote the user's renamed file

Found by the tests of fetches and outputs.

## How it showed

The daemon was killed just after it had published by a hard link. The user renamed and edited the output, and the
restarted job wrote the share's bytes over the edit.

## Cause

The staged content was a second name of the output, and the job repaired its "corrupt" pieces.

## Fix

A marker is synced in the staging before the link. Content with that marker or a second link is not resumed.

## Other attempts and what remains

The link count alone was rejected, because a network volume may always report 1.

## Test

`content_that_may_have_a_second_name_is_not_resumed`. The script passed.

## Cost

Two more syncs on such volumes. A crash between the marker and the link repeats the download.
