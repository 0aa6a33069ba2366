# A flipped bit in the database's version stopped the daemon

Found by the tests of the operator's tools.

## How it showed

With bit 0 of byte 64 or 192 of `entries.redb` flipped, the daemon exited 1 and asked for a manual upgrade.

## Cause

redb's `UpgradeRequired` did not count as corruption.

## Fix

It does now, since no release wrote an older file format. The database is rebuilt.

## Test

`corrupted_or_truncated_file_is_detected_at_open`.

## Cost

None.
