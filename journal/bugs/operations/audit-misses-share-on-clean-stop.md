# A clean stop lost an audit record

## Found

By the check of a recorded history, with `daemon/audit_records_share_during_clean_stop.py`. A share that was committed
during the stop was listed, but missing from the sharer's record.

## Cause

The last flush ran beside the final writes, and the changes of the very last write were never published.

## Fix

The driver publishes them, and the flush follows the driver.

## Test

The script, because the window is one database write.

## Attempts and wrong guesses

None.

## Cost

None known.
