# `subscribe --include-existing` skips a file whose earlier path has another file

Found by a tester who tried to break an earlier fix.

## How it showed

A delivered file was replaced by another of the same name. A new subscription marked the share as handled, with no job
and no error.

## Cause

It checks only that the path of the completed job exists.

## Fix

Not fixed, and not tried. It could compare the output's size and mtime.

## Test

The script in `tests/reproductions/open`, which is expected to fail.
