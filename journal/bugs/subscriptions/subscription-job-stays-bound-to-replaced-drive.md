# A job stayed bound to a replaced drive

## Found

By the tests of the fixes of watches, with `recheck_subscription_job_stays_bound_to_replaced_drive.py`. After the
deletion of `ID.volume`, the files that were queued never arrived.

## Cause

Each job had its own copy of the identity.

## Fix

A subscription that accepts a volume moves its unfinished jobs to it.

## Test

`subscription_and_job_wait_while_another_volume_is_at_their_mount_point`.

## Attempts and wrong guesses

None.

## Cost

None known.
