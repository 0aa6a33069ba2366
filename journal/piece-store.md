# The disk format of a stored copy

## Problem

A receipt says that a complete copy is on disk, so "committed" has to be true after power loss at any write, after a
failed fsync, and after somebody deletes or truncates the file. Resuming an 80 GB fetch must not rehash it.

## Options (reasoned, not built, except the last)

| Option | Why not |
|---|---|
| Pieces stored with their tags | Every offset is off by a multiple of 16 bytes, so neighbours share a page and a torn write can damage a durable piece |
| A metadata file, replaced at each checkpoint | Rewrites up to 9 MB for each checkpoint of 80 GB. Two files cannot be deleted atomically |
| A bitmap updated in place | Cannot tell a torn update from corruption without a second copy |
| **One file: header, aligned data, append-only log** | Chosen: one descriptor, checkpoint cost follows the change, and any truncation also removes the commit marker |

The costs are two fsyncs for each checkpoint, and that a corrupt log record discards the pieces recorded after it.
Metadata takes 113 bytes of memory a piece: 8.6 MB at 80 GB and 14.8 MB at 32 GiB (computed).

## Designs that were wrong

All were found by reasoning.

- One fsync after the records and the marker. The marker can reach the disk first, and listing reads only the marker.
- The log directly after the data. Writing the last piece then restores the length of a truncated file.
- Trusting a marker at start. After SIGKILL it may be only in the page cache, so opening the store flushes each copy.
  That cost is not measured for 50,000 copies.
- Retrying a failed fsync. Linux marks the pages clean, so the retry succeeds without the data. The handle is now
  permanently invalid, and the next one starts from the last marker.
- Treating a deleted store directory like an unplugged volume, which would have blocked repair. The device and inode
  of its parent now tell them apart.
- Unguarded concurrent writes of one piece. That was safe with hash batches, which fixed the hash first. With one
  signature a piece, a sharer can sign two versions, so writes of one index now exclude each other.

The power-loss test keeps random subsets of unsynced 32-byte sectors at each write and sync. It does not model
directory entries.

## Measurement: inconclusive

`store_throughput SOURCE SCRATCH` (an example in `reelswarm-store`), debug build, 1 GB, three runs, syncs included.
The 2 cores had a load of 3.6 to 5.4, with compilers running, and the output was rounded to whole seconds.
**These are not performance figures.**

| Volume | `dd conv=fsync` | Store, one file | Output, one file | Output, 10,000 files of 100 kB |
|---|---|---|---|---|
| tmpfs | 5.3, 1.0, 0.9 s | 3, 2, 1 s | 3, 2, 1 s | 3, 0.9, 2 s |
| ext4 | 3.3, 1.6, 1.1 s | 4, 4, 5 s | 4, 4, 5 s | 3, 3, 2 s |

One file on ext4 was slower than `dd` in all three runs, and the cause is unknown. Repeat it on an idle machine, with
and without `fallocate`. The runs do show that 10,000 files are packed and unpacked under `ulimit -n 32`.
