# One ledger for space

## Problem

With default settings every machine of release 0.1.0 eventually filled its volume. An independent check saw it on real
daemons: on a 100 MiB volume, the ninth fetch of a 10 MiB file and every later one exited 7 beside 84 MB of cache, and `gc`
freed nothing; other members' pins left the only workstation of a site about 16 MiB.

Two places judged free space. The replica evicted for the ciphertext's size alone, and the store then demanded ciphertext,
metadata and plaintext without being able to evict. The replica also subtracted the rest of each running fetch from the free
bytes, although a preallocated copy was already missing from them. A lowered quota stored a flag in each pin's record, which
outlived the quota.

The options below were reasoned, not built, unless they say otherwise. Nothing was timed.

## Counting each byte once

| Option | Verdict |
|---|---|
| Free bytes minus the rest of the running fetches (0.1.0) | Right on tmpfs, twice on volumes that preallocate |
| Free bytes alone, always preallocating | Not every file system can, and directories are written file by file |
| Report the unallocated bytes of each lease | A deletion or a completion between the measurement and its report is counted wrongly |
| **Capacity: free bytes plus the bytes that copies and staged outputs occupy** | Chosen. The daemon's own writes and deletions leave it unchanged, so a late report is still right |

The store measures both terms under one lock per volume, and inspects only files that were not fully allocated before.
Metadata (under 1% of a large copy) counts as other data. A deleted copy is truncated, because an open upload would keep its
blocks. An output's lease is released before the output is closed: in the other order one measurement counts it twice and
evicts for nothing.

## The size of the reserve

| Option | Verdict |
|---|---|
| A fixed number of bytes | No value suits both 100 MiB and 100 TB |
| 5% | A 1 TB workstation keeps 50 GB, and a 60 GB cut needs 120 GB |
| 20% | A disk that is 85% full takes no replica of any size, so `demo` saves nothing; a RAID wastes 20 TB |
| **Half of the capacity, within 2% and 20% (storage role: 5%)** | Chosen |

A new replica leaves an eighth of the reserve more. Without that margin, its own metadata could start its handover.

## What gives way

- **`seed` is cache that goes last, and may not use the reserve.** If it could, eviction would undo a `seed` seconds after it
  exited 0. Exempting it from eviction would let old seeds block the user's work, which 0.1.0 did not.
- **Pins of retracted files** cannot be handed over or fetched again. Never deleting them lets a week of replaced exports
  block a laptop; treating them as cache lets any member end a grace period by sharing large files. They go only below 2%
  of free space, never for a replica and never for the quota, which may have been lowered by mistake.
- **Partial copies.** The first design evicted them first. That breaks the promise that a fetch which met a full volume reuses
  its pieces, because the volume is still full when the fetch fails. They now outlast idle eviction for an hour.
- **Excess pins** are computed at each measurement and never stored.

Records of 0.1.0 do not say whether `seed` or `fetch` announced a copy. Reading them as `seed` would leave `gc` useless on
exactly the machines that are full, so they are read as fetched.

## Commands that fail

`seed`, `unseed` and `drain` change memory before their write, so that holdings are published in the same transaction.
Applying them after the write would need a second sync before the reply. The transaction now carries the previous value and
restores it on failure.

## Limits

- File systems that free blocks late (snapshots, ZFS, Btrfs) show less capacity meanwhile; see [delayed-frees.md](delayed-frees.md).
- Volumes that share one pool (APFS, Btrfs subvolumes) are measured separately. An output on one is seen on the other only
  once it is allocated.
- A fetch that does not fit beside the pins fails, and starts no handover.
