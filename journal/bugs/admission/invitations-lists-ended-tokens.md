# A removed device listed its ended tokens

Found by the tests of the log.

## How it showed

`join` refused the token of a removed device, but `invitations` there still listed it.

## Cause

The listing lacked the admission's check for the device's own removal.

## Fix

It has that check.

## Test

`removed_device_lists_no_token`.

## Cost

None.
