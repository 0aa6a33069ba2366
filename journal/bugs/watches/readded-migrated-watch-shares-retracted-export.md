# A migrated watch that is added again shares a retracted export

Found by a test that tried to break an earlier fix.

## How it showed

After an upgrade from `62e5c46`, `unwatch` and `watch --include-existing` shared a retracted export again.

## Cause

The migration records a retracted item like one that was never shared, and `--include-existing` drops both.

## Fix

A new watch inherits the fingerprints that an earlier release had handled also with `--include-existing`, and holds
their items with a reason. It omits an item only if the removed state has no share of that name, and names the item of
every share that this device has retracted. It also reads the state of a watch that was removed before its migration.

## Other attempts

A fix in the migration would miss the states that are converted already. The recorded names alone are no proof: an
earlier release did not record the name of a share that was retracted during its sealing.

## Test

`migrated_watch_that_is_added_again_shares_only_the_items_that_cannot_be_retracted_ones`, and the script
`tests/scenarios/upgrades/readded_migrated_watch_skips_retracted_export.py`, which needs the binary of `62e5c46`. The removal before the migration has no test.

## Cost

If the device has retracted any other share, a manual one too, an item that predates the upgrade needs `touch` after
`--include-existing`, although it was never shared.
