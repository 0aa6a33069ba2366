# A slow clock made a name select an earlier cut

## Found

By reading `may_be_later_cut`. A removed member fetched `cut.mov` and got the earlier cut, because the clock of the later one's sharer was an hour behind.

## Cause

Without a version link, only the sharers' clocks ordered the two files.

## Fix

A file also counts as later if it cites an update of the roster that the matching file's sharer had not seen. A file that a removal withholds always does.

## Test

`projects/slow_clock_hides_no_later_cut.py`.

## Attempts and wrong guesses

Refusing every name of a former member would have missed one who was added again.

## Cost

Two files under one roster, of which only one was reshared, are still ordered by their clocks.
