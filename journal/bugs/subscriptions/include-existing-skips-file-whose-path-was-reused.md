# `subscribe --include-existing` skips a file whose earlier path has another file

Found by a test that tried to break an earlier fix.

## How it showed

A delivered file was replaced by another of the same name. A new subscription marked the share as handled, with no job
and no error.

## Cause

It checks only that the path of the completed job exists.

## Fix

A file counts as the output if it has the output's size, and either its exact mtime or its digest. A directory counts if
it has the output's mtime.

## Other attempts and what remains

Size and mtime alone would fetch a file again after `touch`, and on a volume that keeps no mtime. A manual job records
no mtime, so any directory at its path still counts as its output.

## Test

The script `tests/scenarios/subscriptions/include_existing_fetches_file_whose_path_was_reused.py`, which fails without the fix, also with `--same-size`.

## Cost

With `--include-existing`, a new rule reads an earlier output whose mtime differs. It fetches a directory again, under
another name, if an entry has been added to its root or removed from it.
