# Device names needed their exact case

## How it showed

`--to BEN` found the member `ben`, but `--to "device:suite 3"` did not find `Suite 3`, and `site: paris` named no site.

## Cause

Device names were compared like file names.

## Fix

`select_device` folds names like those of members, for `send` and for `--device`. Two devices whose names differ only in case are now ambiguous, so a slip of case cannot select the other one. Spaces after a recipient's prefix are ignored.

## Test

`fleet/device_name_selects_only_one_device.py`, and `delivery/wait_fails_when_a_missing_recipient_leaves.py` for the spaces.

## Cost

None.
