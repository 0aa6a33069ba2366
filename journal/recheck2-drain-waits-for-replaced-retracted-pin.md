# `drain` waits for a retracted pin that has been replaced

Found by a tester who tried to break an earlier fix.

## How it showed

With a dead store drive, `drain` waits although two other machines pin the file.

## Cause

Every inaccessible pin of a retracted file counts as needed.

## Fix

Not fixed. The other pins have to be confirmed.

## Other attempts and what remains

Trusting two announced pins ended the wait, but caused `recheck3-drain-trusts-lost-holders-of-retracted-file.md`, and
was undone.

## Test

The script in `tests/reproductions/open`, which is expected to fail.
