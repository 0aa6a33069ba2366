# A job on a hung volume blocked the queue

## Found

By the tests of jobs, subscriptions and watches, with `automation_hung_volume_blocks_queue.py`. After `jobs cancel` of
a job on an unresponsive volume, `jobs` hung and no subscription delivered.

## Cause

The scheduler waited for the attempt and for a `stat` of the output. All subscriptions also shared a lock that was held
while one listed its directory.

## Fix

Each wait ends after 1 s. The update is then deferred until the attempt has ended, or fails with a timeout if the output
may exist. Each directory has its own lock.

## Test

`cancellation_of_a_blocked_attempt_does_not_block_the_queue`.

## Attempts and wrong guesses

None.

## Cost

None known.
