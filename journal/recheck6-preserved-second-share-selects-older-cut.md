# A removed device hides a version behind a second share of its number

Found by a tester who tried to break an earlier fix.

## How it showed

A removed laptop retracted version 2 and preserved a crafted `Share` with the same number, while the holder was off. The
name and `--latest` delivered version 1 with exit 0.

## Cause

`is_number_erased` takes any share with that number for the republished file.

## Fix

Not fixed, and not tried. The unresolved pins could be awaited while the number has only unconfirmed shares.

## Test

The script in `tests/reproductions/open`, which is expected to fail.
