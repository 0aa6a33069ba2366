# A rollback published a retracted export

## Found

By the tests of the fixes of watches, with `recheck_watch_republishes_retracted_version_after_rollback.py`. A restore
of the watched directory brought back a retracted version, which was shared again.

## Cause

The fix of ignored rollbacks kept only the latest state of an item.

## Fix

The last 100 states are kept too. A return to one that was retracted or never shared is held, as is a return to one from
before the upgrade.

## Test

`rollback_to_a_retracted_or_private_state_is_held`.

## Attempts and wrong guesses

I had treated every rollback as a new export.

## Cost

About 450 bytes of state for each version.
