# A watch never shared an export whose pending share was lost with the database

Found by the tests of the operator's tools.

## How it showed

An offline laptop shared an export, and its database was rebuilt. The group never listed the export, and nothing was
reported.

## Cause

The watch took every outcome of a pending share except a failure for success.

## Fix

If the reconciled log does not know a pending share, the watch shares its item again.

## Test

The script, which fails without the fix.

## Cost

If a device that was off has the first entry, the export is listed twice.
