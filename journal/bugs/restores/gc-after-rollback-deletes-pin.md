# `gc` deleted a pin after a rollback that left no trace

Found by reading, during the fix of `bugs/restores/restored-gc-deletes-pin.md`.

## How it showed

A database was restored to a time when a pinned copy was still cache. `gc` before the catch-up deleted the copy.

## Cause

Only a changed ctime of the identity file made the records suspect. A block-level rollback, or a restore of only the
database, keeps it.

## Fix

After any start, `gc` frees no complete copy until the device has reached the group. It waits up to 30 s for that.

## Other attempts and what remains

Eviction on such a device cannot wait (I14): see `bugs/durability/eviction-deletes-last-cached-copy.md`.

## Test

The script, which fails without the fix, and its control. It restores the database; no test rolls back a block device.

## Cost

A daemon that has been offline since its start frees complete copies only by eviction.
