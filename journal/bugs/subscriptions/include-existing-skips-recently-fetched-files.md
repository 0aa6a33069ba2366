# A new subscription skipped the files that an earlier one had delivered

Found by the tests of the clients.

## How it showed

After `unsubscribe` and the deletion of the outputs, `subscribe --include-existing` did not fetch them.

## Cause

Any completed job in the directory counted as the delivery.

## Fix

With `--include-existing`, it counts only if its output exists.

## Test

The script, which fails without the fix.

## Cost

After a crash between the creation of a job and its record, such a rule can fetch a deleted output again.
