# Cancelling a job did not make room in a full queue

Found by a review of an earlier fix, as a suspicion.

## How it showed

The refusal at 10,000 jobs advises cancelling some, but the first 200 cancellations changed nothing.

## Cause

Finished jobs that are kept for `jobs` counted.

## Fix

They no longer count.

## Test

`cancellation_frees_a_slot_of_the_full_queue`.

## Cost

None.
