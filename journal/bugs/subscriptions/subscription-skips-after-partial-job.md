# A partial job made a subscription skip a share

## Found

By the tests of jobs, subscriptions and watches, with `automation_subscription_skips_after_partial_job.py`. A directory
never arrived after `fetch --include --no-wait` had written a part of it there.

## Cause

Any job for the file in the directory counted as its delivery.

## Fix

A manual job counts only if it has no patterns, and has neither failed nor been cancelled.

## Test

`partial_manual_job_does_not_count_as_a_delivery`.

## Attempts and wrong guesses

None.

## Cost

None known.
