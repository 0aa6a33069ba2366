# An output on a pulled drive was never seeded again

Found by the tests of fetches and outputs.

## How it showed

After the drive returned with the intact output, a peer still waited.

## Cause

`EIO` counted as a change of the output, so its record was deleted.

## Fix

`EIO` withdraws the output as unmounted. Each check repeats the failed read, so an output with a bad sector stays
withdrawn.

## Test

The script, which needs a loop device.

## Cost

None.
