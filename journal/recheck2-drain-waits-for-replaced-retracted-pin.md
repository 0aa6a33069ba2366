# `drain` waited for a retracted pin that had been replaced

Found by a tester who tried to break an earlier fix.

## How it showed

With a dead store drive, `drain` waited although two other machines pinned the file.

## Cause

Every inaccessible pin of a retracted file counted as needed.

## Fix

It no longer counts once two other devices announce pins.

## Test

The script, and its control.

## Cost

None.
