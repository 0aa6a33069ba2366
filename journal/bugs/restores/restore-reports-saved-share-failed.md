# A restore reported a saved share as failed

## Found

By the tests of the operator's tools, with `restores/saved_share_is_not_reported_failed.py`. A snapshot from the middle
of sealing gave `share_failed` for a share that was saved later.

## Cause

An offer of an earlier run was judged before the reconciliation.

## Fix

Its event waits for the reconciliation.

## Test

`offer_of_an_earlier_run_is_no_failure_before_the_reconciliation`.
The script is `tests/scenarios/restores/saved_share_is_not_reported_failed.py`, because it restores a snapshot of a share that was then saved.

## Attempts and wrong guesses

None.

## Cost

A device that cannot reach the group reports an interrupted share later.
