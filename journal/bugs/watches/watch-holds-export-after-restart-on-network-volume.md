# A restart held the export of an only item

## Found

By the tests of the fixes of watches, with `watches/shares_export_after_restart_on_network_volume.py`. On a volume
without identifiers, an export that was waiting at a restart was held.

## Cause

No unchanged item showed that the volume was the same.

## Fix

The state has the unique ID of the mount. It needs Linux 6.8, and ends with an unmount or a reboot.

## Test

The script, which needs FUSE.

## Attempts and wrong guesses

None.

## Cost

None known.
