# A restored device reuses event IDs

Found by the tester of the operator's tools.

## How it showed

A script that continues from its last ID skips events of the restored device without a `missed_count`.

## Cause

The reservation of IDs is inside the data directory, so a restore rolls it back.

## Fix

Not fixed. Jumping to the clock after a restore was considered. It makes `missed_count` meaningless, also after a mere
`chown`, and misses a snapshot. A cursor with a generation would change the API.

## Test

The script in `tests/reproductions/open`, which is expected to fail.
