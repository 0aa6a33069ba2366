# A clean stop lost a `saved` event

## Found

By the check of a recorded history, with `history_saved_event_lost_on_clean_stop.py`. `share` followed by SIGTERM left
no event and no gap.

## Cause

Pending shares are polled, and the stop made no last poll.

## Fix

It polls them after the last write of the driver.

## Test

`clean_stop_keeps_the_event_of_a_share_that_was_just_saved`.

## Attempts and wrong guesses

None.

## Cost

None known.
