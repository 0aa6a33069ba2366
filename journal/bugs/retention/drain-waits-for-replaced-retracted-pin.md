# `drain` waited for a retracted pin that had been replaced

Found by a test that tried to break an earlier fix.

## How it showed

With a dead store drive, `drain` waited although two other machines pinned the file.

## Cause

Every inaccessible pin of a retracted file counted as needed.

## Fix

A draining device reports the loss again, and ends the pin once two other machines confirm their copies.

## Other attempts and what remains

Trusting two announced pins ended the wait, but caused `bugs/durability/drain-trusts-lost-holders-of-retracted-file.md`, and
was undone.

## Test

The script, which fails without the fix, and its control. `drain/does_not_count_lost_holders_of_retracted_file` still
passes.

## Cost

None.
