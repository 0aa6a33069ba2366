# A watch published the keys of its device

## Found

By a test of an earlier suspicion, with `followup_watch_publishes_key_files.py`. A watch on the data
directory gave `identity` and `root.key` to every member.

## Cause

Nothing compared a source with the data directory.

## Fix

A data directory is recognized by its files, so a backup counts too. The scan of every source refuses its private items,
also behind a followed link, and a watch refuses the directory.

## Test

`data_directory_is_neither_watched_nor_shared`.

## Attempts and wrong guesses

None.

## Cost

None known.
