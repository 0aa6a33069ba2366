# A manifest had 1970 for an earlier date

Found by a test of an earlier release.

## How it showed

A file modified in 1969 was recorded as 1970-01-01.

## Cause

The time was clamped to the range of the formatting library.

## Fix

The time is shifted by whole 400-year cycles for formatting. Outside the years 1 to 9999, the attribute is left out.

## Test

`manifest_has_a_date_before_1970_and_ignores_a_dangling_link`. The script passed.

## Cost

None.
