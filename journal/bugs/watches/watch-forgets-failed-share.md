# A watch forgot a share that failed after sealing

## Found

By a test of an earlier suspicion, with `followup_watch_forgets_failed_share.py`. The store was lost
while the share was pending, and the export was never delivered.

## Cause

An item counted as handled when it was sealed.

## Fix

The watch follows the share until it is no longer pending, and shares the item again if it has failed. If a later
version exists by then, the item is held.

## Test

`item_is_shared_again_after_its_pending_share_has_failed`.

## Attempts and wrong guesses

None.

## Cost

None known.
