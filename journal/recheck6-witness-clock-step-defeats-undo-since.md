# One witness's corrected clock makes `--undo-since` list a thief's file

Found by a tester who tried to break an earlier fix.

## How it showed

The wall clock of one of three witnesses was corrected by an hour. `remove --undo-since` left the real file retracted,
listed the thief's, and gave no warning.

## Cause

A regression of `leads-unlisted-retraction-is-not-undone.md`. A witness computes ages from its wall clock, and the
highest age wins.

## Fix

Not fixed, and not tried. A change on which the witnesses disagree could stay undated, so that the warning names it.

## Test

The script in `tests/reproductions/open`, which is expected to fail.
