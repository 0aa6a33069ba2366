# A sharer takes its saved, retracted file for a cancelled share

Found by the tests of the operator's tools.

## How it showed

The other holder of a saved file was removed while the sharer's laptop was off, and the file was retracted. The laptop
started, and made no second copy in 45 s although a device had room. The same happened after an upgrade from `62e5c46`.

## Cause

A share counted as never saved if its sharer knew of no other pin.

## Fix

The record of the copy says whether the share was saved. A record of an earlier release counts as saved.

## Cost

One byte in each record. A share that was cancelled before the upgrade can be uploaded once.

## Test

`tests/scenarios/retention/sharer_repairs_retracted_file.py`, also with `--upgrade`.
