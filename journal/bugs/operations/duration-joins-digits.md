# `1 2 days` was read as 12 days

Found by the tests of earlier suspicions.

## How it showed

`repair_delay = "1 2 days"` was accepted as 12 days.

## Cause

`humantime` skips whitespace between digits.

## Fix

Two numbers without a unit between them are an error.

## Test

`durations_need_an_unambiguous_unit`.

## Cost

None.
