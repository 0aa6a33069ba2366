# `remove` lost a retracted file whose retraction was missing from the audit record

Found by the tests of the operator's tools.

## How it showed

The admin's database was rebuilt after a retraction, or its daemon crashed just after one, so its audit record had only the
share. `remove` accepted the stopped last holder, and `recover` exited 6 with 7 days left.

## Cause

A file with records but without a retraction had an unknown expiry, and the check treated every value but "not expired" as expired.

## Fix

Only the time of a retraction, from the admin's device or a witness, ends a pin. Such a file is now treated like one that the
admin's device never listed.

## Test

`removal/refuses_last_holder_of_unaudited_retraction.py`, which fails without the fix, its `--crash` and its control.

## Cost

If no answering device has recorded the retraction, the removal needs `--force` until the holder has been silent for a grace period.
