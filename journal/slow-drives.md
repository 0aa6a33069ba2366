# Drives that are slower than the link

## Problem

In [the studio of 500 machines](studio-of-500-machines.md), disks of 8.4 MB/s behind links of 12 MB/s received 6.3 MB/s, and ended at about 1.5 of their bound. A replica that also fetched was the last of every crowd on slow disks.
Sampling each loop device once a second showed three causes.

1. **Reads stalled the download.** On ext4 of Linux 7.3, a buffered write waits for every pending direct read. Three threads read 4 MiB each, and submitted again after a single write. So a piece was written for each 12 MiB that were read.
2. **Each sync covered more than the one before,** by the ratio of the link's rate to the disk's. A chunk is read only after its sync, so the largest sync is still unread at the end.
3. **A replica writes each piece twice.**

## Changes

| Cause | Change |
|---|---|
| 1 | A read behind the writes has at most 8 chunks. After one that took over 8 ms, the waiting writes go first, and only one thread reads. The reads also start at each tick, not in one burst after each checkpoint |
| 2 | After a sync of over 0.5 s, the next starts at once, and the output's writes are paced at that sync's rate, scaled so that a sync covers a 64th of the file or 32 MiB. One stall of a fast drive delays no write, because its previous sync was fast. The first checkpoints of a small file come earlier |
| 3 | While syncs are slow, a pin on the output's volume gets one piece in 16, and the rest from the finished output. Without any piece, its sharer would see a stall after 20 s |

## Measurements

Real daemons on a shared host, with ext4 on throttled loop devices. **Each figure is one run.** Every output was verified.

| `bench.one_to_one --mbit-s 300`, time over size / disk rate | `d7e7a08e` | After |
|---|---|---|
| 1,100 MB, two fetchers, one of them on a disk of 22 MB/s, no pin | 1.35 | **1.135** |
| 600 MB, the only fetcher is the replica, on 25 MB/s | 2.76 | **1.59** |

The lag of 128 MiB alone is 0.12 of the first case and 0.22 of the second. In the second, the pin's fill began while the output was still being read, and delayed its last sync. The backlog now lasts until those reads end, which was not timed again here.

| `bench.flash_crowd`, three fetchers at 400 Mbit/s, 600 MB, every disk 40 MB/s; over the link's bound | p50 | Last | `saved` |
|---|---|---|---|
| Before | 2.55 | 3.96 | 3.35 |
| The pin after the output, and the new checkpoints | 2.50 | 3.42 | 4.08 |
| The new reads and checkpoints | 2.96 | 3.16 | 3.60 |
| All three, without the pacing | 2.34 | 2.56 | 3.73 |

The sharer found its replica slow and tried others, so two or three of these fetchers wrote a pin. **`saved` is later,** since the pin is read back only after its fill. That is the price of the output's time.

With everything, [the manual's crowd](../docs/performance-transfer.md#drives-that-are-slower-than-the-link) at 100 MB/s has p50 1.62, last 2.14 and `saved` 3.83. [An earlier series](lane-threads.md) on another host had 1.69, 3.81 and 3.37.
The median is still above the 1.52 from before shares could resume.

Disks that keep up gain nothing. With four fetchers at 1 Gbit/s, 1,250 MB and no pacing, the last had 1.014 and 1.021 before and 1.016 and 1.012 after at 500 MB/s, and 1.118 and 1.106 against 1.094 and 1.103 at 250 MB/s.

## Scattered pieces

With those changes, the slow disks of the 500 machines had their last piece at 1.00 of the bound, and their outputs 49 s later, at 1.17. That is a sixth of 2.4 GB, of which the lag and one sync explain half.

One host reproduced it: one of seven fetchers had a disk of 16 MiB/s in each direction, with links of 200 Mbit/s and 1,200 MB. A trace of each read showed that the reads began on time, and that the pauses for writes
took only 6%, which the throttle refunded. But the reader was idle for up to a third of the time, while the due pieces grew from 60 to over 400. A slow member takes the newest pieces as well as the oldest, and falls behind, so its
newest ones have gaps. **A busy drive got no read of fewer than four adjacent pieces.** A drive that reads no faster than it writes never makes up for idle time.

That rule protects a rotating disk, so it is now measured. Long runs go first. If none is due, short ones are read while all reads together take at most 1.125 times as long for each byte as the long ones.

| The slow fetcher's output over its bound of 72 s; one run each, on a shared host | Long runs only | Any run | **Measured** |
|---|---|---|---|
| Separate limits of 16 MiB/s, seven fetchers | 1.20 | 1.12 | **1.13** |
| The same with at most 24 reads a second, five fetchers | 1.17 | 1.16 | 1.15 |
| One budget of 32 MiB/s and seeks of 30 ms, in a FUSE file below the loop device; four fetchers | 1.54 | 1.58 | 1.54 |

In the first row, the reads now follow the writes at a constant distance, and what remains is the lag. In the second, a piece in a short read cost 2.4 times as much, and those reads added 9% to the time.
In the third, a long run was always due, so no variant made a short read: a drive with one budget is not idle. So only a unit test has shown the limit refusing short reads. No run on separate machines has this change.

My first guesses, a late start and too much yielding, were wrong.

## Rejected

| Option | Why not |
|---|---|
| Read a chunk once the kernel has written it, before the drive's flush; or shorten the lag on a slow drive | Both weaken the evidence on the drives that are most likely to lose a write. The lag is 0.2% of 60 GB |
| Sync bounded ranges with `msync` | It would keep the member at the link's rate while the page cache lasts, but replaces the call on which durability rests, and only on Linux |
| A fixed limit on the unsynced bytes | The download would stop and go, and one stall of a fast drive would stop it |
| Direct writes | They take the shared lock and need no pacing, but expose each stall of the drive, and a rotating disk loses the sorting of its writes |

## What remains

- A file of a few hundred megabytes cannot come within 1.15 on such a disk, because of the lag.
- A pin that is filled from an output is read back at the end. Checkpoints during the fill would overlap the two. Placement that knows the disks' rates would avoid the case.
- A pin is not paced, so that a slow store does not hold an output on another volume back.
- A slow member still serves pieces that have left its cache, which competes with its read-back.
- The crowd simulator has neither the pacing nor the deferred pin.
- No rotating disk and no Mac were measured.
