# A database that was rolled back without a trace counts towards a quorum

Found by the author of `operator3-restored-storage-device-forms-quorum.md`, by reading.

## How it showed

The only storage device got an earlier `entries.redb`, and started with a stale laptop in a partition. The laptop
fetched a retracted cut.

## Cause

A restore is detected by the ctime of the identity file, which stayed.

## Fix

Not fixed, and not tried.

## Other attempts and what remains

A counter outside the database could show a restore of only that file. After a snapshot of the whole volume, nothing on
the two devices differs from a plain restart.

## Test

The script in `tests/reproductions/open`, which is expected to fail.
