# The third subscriber of a directory failed its job

## Found

By a test of an earlier suspicion, with `subscriptions/three_subscribers_deliver_to_one_directory.py`. Three machines chose
the same names, and the last job failed for good.

## Cause

A job had one alternative path.

## Fix

Each alternative yields the next suffix.

## Test

`job_takes_the_next_free_name_however_many_others_appear`.
The script is `tests/scenarios/subscriptions/three_subscribers_deliver_to_one_directory.py`, because it runs three subscribers.

## Attempts and wrong guesses

None.

## Cost

None known.
