# Reading back during the transfer

## Problem

`8964bde` read each output and pin from its drive after the last piece, on one thread. On separate gigabit machines, the last piece arrived at 1.04
of the nominal bound, and the output appeared at 1.09, 1.27 and 1.51 with disks of 2,000, 500 and 250 MB/s ([the full-size run](full-size-run.md)).

The read had to stay. It finds [writes that a volume has dropped](bugs/outputs/fetch-close-errors-ignored.md) and
[changes by other programs](bugs/outputs/fetch-staging-not-reverified.md), and [`saved` rests on it](bugs/durability/saved-copies-are-never-read.md).
A dropped write can be found at any time after its sync. The hard part is the other program: an early read says nothing about the
later time, and the daemon's own writes advance the ctime constantly. Most editors have Macs, and no Mac was available for tests.

## The proof

| Option | Verdict |
|---|---|
| fanotify and a lease, as in the first prototype | Exact, root included, but Linux only. Kept as the third means |
| FSEvents with `MarkSelf`; `ATTR_CMN_GEN_COUNT`; comparing the extents of an APFS clone | macOS only, so it could never have run |
| Compare the ctime before each own write, and record it afterwards | Portable, but blind during the write call. With only this, 6 of the 7 tests of foreign changes fail when root makes the change inside such a call. Kept as the second means |
| Batch the own writes | Shortens that window and does not close it. A hidden write can hit any offset |
| No name until the end (`O_TMPFILE`) | A crash loses 60 GB, and macOS cannot link such a file |
| A directory with mode 0, whose own ctime shows each `chmod` | Exact for everybody but root. But `mv`, `cp`, `rm -r` and the Finder then fail on the user's project, also after a crash, and a permanent descriptor blocks an eject |
| A secret name in an unlistable directory | The system's file events and `lsof` print the name |
| Segment files that are never written again | Joining them is a second write, except with reflinks |
| **A read-only file** | Chosen as the first means. Both systems check the mode only at `open`, so the daemon's descriptor keeps writing. Reading, copying, moving and deleting still work |

The first two means are POSIX, and the tests run them alone as an ordinary user. A program that defeats both has to override the
mode of a hidden file, and have each of its steps coincide with a write call. It could as well change the output after its publication.
Root ignores the mode, so a daemon that runs as root needs the third means. [The manual](../docs/read-back.md) lists what remains uncovered.

The prototype's proof failed for pins, because a copy's own descriptor refuses the lease. A pin is instead watched from its creation, and any
`open` by another process ends its proof. A pin's temporary mode is 0500, so that a later start can tell it from a copy that a user made read-only.

**Each anomaly ends the proof for good,** and the final pass then reads everything. That replaced the generation numbers that a rewritten
piece would need, and all repair logic during the transfer. It costs one full read in a rare case, as `8964bde` did in every case.

## One hash

The plaintext is now hashed only as it comes from the drive, and the digest is checked over those hashes. That is stronger than before, since no hash from memory
takes part. A mismatch does not say which piece differs, so a further pass seals each piece again and compares it with its signed
hash. If none differs, the sharer's digest is wrong. A repair therefore costs up to three full reads, against two. The gain was not measured by itself; the prototype had 0.14 CPU s/GB.

## When and how to read

A piece is due after its sync, once 128 MiB were written after it. A constant lag would leave that much to the end, which is 0.5 s at 250 MB/s, so the lag
is at most the missing amount. Three threads read runs of up to 4 MiB.

**Direct reads stall buffered writes.** Three readers and one writer of 256 KiB pieces, on a loop device that reads 250 MB/s, Linux 7.3. The writer's MB/s:

| | No reader | `pread` | Linux AIO |
|---|---|---|---|
| ext4 | 3,500 | 4 | 5 |
| XFS | | 4 | 10,000 |

A direct `pread` holds the inode lock while it waits, so I used AIO from the start, and assumed that this solved it. It does on XFS. On this kernel's ext4, a buffered write calls
`inode_dio_wait`; I saw that only in the stacks of a stalled test. Eviction followed by a buffered read takes no such lock, and is what macOS and Btrfs use. On ext4 it still
did not win. A fetch of 1.5 GB at 50 MB/s, debug builds, one run each; the time over the slower of link and disk, then the bytes read over the size:

| Disk, MB/s in each direction | Direct | Evict and read | Direct, no read during a sync of over 0.5 s |
|---|---|---|---|
| 100 | 1.01; 1.00 | 1.03; 1.06 | |
| 60 | 1.11; 1.00 | 1.09; 1.14 | |
| 32 | 1.26; 1.00 | 1.33; 1.01 | 1.94 |

Direct reads stay: they read each byte once, keep the cache for the uploads, and cannot be answered by a page that resisted eviction.
The final pass has no writers, and uses `pread`.

**Yielding.** The first version paused while a sync had run for over 0.5 s. On separate machines, a disk that was slower than its link then read
nothing until its last write, which doubled its time. If reads and writes share one rate, the order does not change the total, so the pause gained nothing there either.
Only seeks are a real loss. A busy drive therefore gets long runs first, and [short ones only while they are cheap](slow-drives.md#scattered-pieces). No rotating disk was measured.

## Result

[The manual](../docs/performance-transfer.md#cost-of-reading-back) has the figures against `8964bde`. At 1 Gbit/s the read-back has left the critical path, except at the replica
of the slowest disk. The two worse crowds at 500 MB/s ran on a loaded host, and were not traced.

Without a rate limit on ext4, nothing is gained: both ends share one disk, and the sharer's read of its own copy now falls inside the timed part. The gain for
frames is probably that of three reading threads. The fault test's `outputs` and `volumes` scenarios passed for 600 s each, at `a0c9eec` and at `e92aaa8`.

## What went wrong

| Find | Fix |
|---|---|
| [A late checkpoint repeated the read-back](bugs/outputs/late-checkpoint-repeats-read-back.md) of an ordinary user's daemon. My runs were all as root, which needs no `chmod` | In that entry |
| [Directories kept 32 descriptors each](bugs/outputs/directories-exhaust-descriptors.md) | In that entry |
| `8964bde` cannot continue a read-only file after a rollback | A step in the changelog |
| By review: without the old eviction of the whole copy, `restore_pieces` would have taken a lost piece from the page cache, and never rewritten it | A damaged piece is evicted. `write_lost_below_page_cache_is_repaired` overwrites a block in a volume's image |
| The test of the phase `verifying` relied on the pause above | It now forces the final read |

## What remains

- **Nothing has run on macOS.** A mistake in the stamps only causes the full read. Whether the eviction of a range stalls the writers of APFS is unknown.
- **A disk that is slower than the link** is read one sync behind, and that sync covers all that the page cache has absorbed. Bounding the unsynced bytes would end that, but would also stop such a member from relaying at full rate.
- **A replica with an output on one disk** writes twice, and is the last of each crowd above.
- A resumed pin, `recover` and a fill from a local copy read at the end. A resumed output reads its earlier part twice: once for its signed hashes, and once directly.
- Network volumes, exFAT and NTFS have no proof. For a directory there, the ctime of each finished file could be one.
- The reads behind a new pin count for its first receipt, although they are as old as its transfer.
