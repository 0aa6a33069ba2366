# A restored subscription delivered files twice

## Found

By the tests of the operator's tools, with `operator_restore_repeats_subscription.py`. Each file since the backup
arrived again, under a name that looked like a newer version.

## Cause

Only the state told what had been delivered.

## Fix

If an item has a name, size and mtime that the output would have, the job verifies it and takes another name only if it
differs. An output that was deleted or moved since the backup still returns.

## Test

`restored_subscription_recognizes_its_outputs`.

## Attempts and wrong guesses

None.

## Cost

The comparison of a directory downloads it again, because its digest covers the mtime that the subscription replaced.
`arrived` is reported again.
