# A removed machine was safe to erase on its own confirmation

Found by an intermittent failure of `retired_holders_hand_over_a_retracted_file_with_its_remaining_time`.

## How it showed

Both holders of a retracted file were removed in turn. The second was reported as safe to erase while only one other
machine had the file.

## Cause

`status` reuses a survey of copies for four times its duration, and waits for a running one. A survey for the first
removal had counted the second holder, and was reused after that one's removal. For a live file, the pins in the log
hide the error.

## Fix

A survey records the devices that it has counted. Its result is discarded once one of them is no longer current.

## Other attempts and what remains

The failure was first blamed on the fix of bugs/retention/sleeping-holder-never-repairs-retracted-file.md, which was reverted.
The cause was then found by reading, from the one failed run's log.

## Test

`confirmation_of_a_holder_does_not_make_that_holder_safe_to_erase`.

## Cost

None.
