# A subscription fetched restored files again

## Found

By the tests of the clients, with `clients_subscription_repeats_restored_files.py`. After an admin undid a thief's
retractions, old files and deleted outputs arrived.

## Cause

A restart dropped the IDs of files that their sharer had retracted, although an admin can restore them.

## Fix

They are kept as ranges of share numbers.

## Test

`compacted_ids_stay_handled`.

## Attempts and wrong guesses

None.

## Cost

One range for each run of consecutive retracted shares that the subscription handled.
