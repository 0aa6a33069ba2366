# `--include --mhl` refused a file that the history ignores

Found by the tests of the fixes of outputs.

## How it showed

Notes that a later generation ignores were edited, and the fetch exited 1.

## Cause

The fix of `bugs/mhl/include-mhl-ignores-history.md` did not apply the ignore patterns.

## Fix

It applies them, as a whole fetch does.

## Test

`selected_file_is_not_verified_once_its_history_ignores_it`.

## Cost

None.
