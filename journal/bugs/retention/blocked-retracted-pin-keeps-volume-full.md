# A retracted file that fit nowhere kept a smaller one from moving

Found by a test that tried to break an earlier fix.

## How it showed

A device that lacked space pinned two retracted files. The least recently used one had no successor, and the smaller one
was never tried.

## Cause

Only the failed handover of a live file selected further pins.

## Fix

That of a retracted file does too.

## Other attempts and what remains

Each retry of a stalled handover still makes the other holder reread the file, at most every 5 minutes in the long run.

## Test

The script, which failed before the fix, and its control.

## Cost

None.
