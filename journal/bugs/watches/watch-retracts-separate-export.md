# A watch retracted a finished export

## Found

By the tests of jobs, subscriptions and watches, with `automation_watch_retracts_separate_export.py`. A saved EDL was
retracted because a later, separate export started with its bytes.

## Cause

A byte prefix counted as a continued export.

## Fix

The item must also have stayed in the directory, and kept its inode and the creation times of its files. A rewrite in
place that only adds bytes still counts as a continuation.

## Test

`separate_export_that_starts_with_the_bytes_of_an_earlier_one_retracts_nothing`.

## Attempts and wrong guesses

None.

## Cost

An early share stays listed if a copier finishes the file by replacing it.
