# A member's `doctor` passed while a file had no copy

Found as a suspicion.

## How it showed

After both holders of a file were removed, only `at-risk` showed it.

## Cause

`doctor` checked the key holders of files, but not their pins.

## Fix

It warns of live files without a pin that counts.

## Test

`doctor_of_a_member_reports_a_file_without_a_pin`.

## Cost

One pass over the live files.
