# A saved file was reported as abandoned

Found by the tests of the documented limits.

## How it showed

An isolated admin had only the offer of a saved file, and removed its device. The fetch exited 6 after 30 s, saying that
the share was never completed.

## Cause

The 30 s in which the `Share` is expected also passed while the device was isolated.

## Fix

That time starts again after each isolation.

## Test

`tests/scenarios/subscriptions/saved_file_is_not_reported_abandoned.py`.

## Cost

On an isolated device, such a fetch waits.
