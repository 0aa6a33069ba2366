# `--include-existing` fetches an intact directory again after a `.DS_Store`

Found by a test that tried to break an earlier fix.

## How it showed

A delivered directory got a `.DS_Store`. A new subscription with `--include-existing` fetched it again, under another name.

## Cause

A regression of the check that an earlier job's path still has its output, which compared only the mtime of the root.

## Fix

A directory with another mtime also counts if the record of the output still matches each of its files.

## Other attempts and what remains

Once that record is gone, as after `gc`, the directory is fetched again.

## Cost

One `lstat` for each file of such a directory.

## Test

`tests/scenarios/subscriptions/include_existing_ignores_ds_store.py`.
