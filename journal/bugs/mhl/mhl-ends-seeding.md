# `--mhl` withdrew its own output

Found by the tests of fetches and outputs.

## How it showed

After `fetch --mhl` of a card with a history, the device was no seeder.

## Cause

The new generation replaced the shared chain file, which counted as an edit.

## Fix

The output's record keeps the shared chain files. They are served from there, and the fingerprint omits them.

## Test

`output_is_served_as_it_was_shared_after_its_history_has_gained_a_generation`. The script passed.

## Cost

Up to 4 MiB in the record. An earlier release stops seeding such an output.
