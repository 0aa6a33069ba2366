# A queued job failed after a move to a new disk

Found by the tests of the operator's tools.

## How it showed

The job waited for its old volume, also after `jobs resume`. `62e5c46` completed it.

## Cause

Only subscriptions exempted the volume of the data directory from the new check of a volume's identity.

## Fix

A job on that volume records no identity.

## Test

The script, and its control.

## Cost

None.
