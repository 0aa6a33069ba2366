# A migrated watch that is added again shares a retracted export

Found by a tester who tried to break an earlier fix.

## How it showed

After an upgrade from `62e5c46`, `unwatch` and `watch --include-existing` shared a retracted export again.

## Cause

The migration records a retracted item like one that was never shared, and `--include-existing` drops both.

## Fix

Not fixed, and not tried.

## Test

The script in `tests/reproductions/open`, which is expected to fail. It needs the binary of `62e5c46`.
