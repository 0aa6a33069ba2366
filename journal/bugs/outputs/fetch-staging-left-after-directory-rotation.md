# Plaintext stayed in a rotated directory

Found by the tests of fetches and outputs.

## How it showed

After `mv Incoming Incoming_monday && mkdir Incoming`, the staging of a cancelled job stayed.

## Cause

The renamed directory was sought only if an ancestor was missing.

## Fix

If the staging is missing, the siblings of each ancestor on its volume are searched.

## Test

`staging_is_removed_after_its_directory_was_renamed_and_created_again`. The script passed.

## Cost

A few directory listings when a staging is missing.
