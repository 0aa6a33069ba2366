# Fewer wakeups for each piece

## Problem

[Two rounds](lane-threads.md) had left a crowd member at 3.4 CPU s/GB against a target of 2.0, and one to one behind rclone. In [a studio of 500 machines](studio-of-500-machines.md), the tail of a flat crowd
was one-core machines at 80 to 95% of their processor. [The manual](../docs/performance-transfer.md) has the results. **The targets for processor time and for one to one are still missed.**

## Every pass and every wakeup

`perf` of one member of four on ext4 at `3bc27e3`, with AVX-512, on a host so busy that a pass took about 1.6 times as long as on an idle one. One run, in CPU s/GB.

| Work | s/GB | Can it go? |
|---|---|---|
| BLAKE3, twice | 0.73 | No: the signed hash, and the digest of what the drive has |
| AES-GCM: the lane twice, the piece once | 0.66 | No. Lanes already bypass TLS records, and decrypt in place |
| TCP: copies, page zeroing, the virtual network | about 0.8 | Only with `MSG_ZEROCOPY` on a physical interface |
| Write, sync, eviction | 0.62 | With direct writes, which [lost](piece-path.md#rejected) |
| Reads: the read-back, and uploads that miss the cache | about 0.35 | A tenth, by submitting scattered reads together. Not built |
| Signatures | 0.10 | Half, in larger batches |
| `futex`, `epoll`, `eventfd`, small messages and all other user code | about 1.8 | In part |

The user code has no function above 0.025. Even `malloc` and the buffer pool show up, which suggests cache misses: each thread wakes to caches that the pieces have emptied. So the last row follows the number of wakeups.

## Options

One build had each option behind an environment variable, on an idle host with 32 cores and no AVX-512. Cells list two runs, and every output was verified. The variants at 1 Gbit/s and one to one
ran four at a time on separate cores. [wakeups-polling.patch](wakeups-polling.patch) has the switches, for `3437525a`.

| Four fetchers | 1 Gbit/s on tmpfs: a member's CPU s/GB; s | No rate limit on ext4, 8 cores | 10 Gbit/s, 3 GB: s |
|---|---|---|---|
| Lanes on the shared workers | 5.34, 4.82; 9.3 | 2.79, 2.98; 5.6, 5.3 | 3.04, 3.15 |
| **Four loops that poll their own lanes** | 4.97, 4.97; 9.3 | **2.57, 2.72**; 5.1, 4.3 | **2.88, 3.03** |
| And engine batches of 4 ms, from 100 events in a tick | **3.90, 4.16**; 9.4 | 2.85, 2.92; 5.4, 5.5 | |
| Four loops, and each thread polls only once in 1 ms (lanes 0.5 ms at 10 Gbit/s) | 5.06, 4.83; 9.4 | 2.84, 3.22; 4.9, 5.5 | 4.50, 4.52 |
| The same with 4 ms for the engine and 2 ms for lanes | 4.70, 4.34; **14.9** | 3.78, 3.77; **12.8** | |
| Every lane on the event loop, which polls once in 3 ms | 3.78, 3.82; 9.7 | 2.68, 2.94; 5.2, 5.8 | |

- **Four loops** gain 8% without a rate limit, and 5% of the time at 10 Gbit/s. They start with the transport. With one core, the event loop runs the lanes.
- **Batches** gain 19% at 1 Gbit/s. Without a rate limit, 4 ms cost 9%, and the RSS rose from 140 to 185 MB, so the members were further apart than their caches. The engine therefore waits for the time of ten events, between 1 and 4 ms.
  That adds to the delays from which zones are learned, so it was held back until [the comparison below](#batches-by-themselves).
- **Polling at a fixed interval** was meant to remove the wakeups for good. It cost up to 60% of the throughput, probably because a socket then moves one buffer in each interval, and saved nothing beyond the batches.
- **The sharer's committing thread** was woken for each piece, and now sleeps for 2 ms. One to one on 4 cores: 2.86 and 3.28 s to 2.79 and 3.11 s, which is within the noise between the two series.
- Pacing the sealing behind uploads from 0.9 instead of 2.7 Gbit/s gave 2.86 and 3.28 against 3.03 and 3.28 s. It would hold the source for the whole upload, and was not adopted.

In studios of real daemons, the loops, the batches and the committing thread together with [the changes for slow drives](slow-drives.md) gave these CPU s/GB of all daemons, for three seeds:

| Studio | Before | After |
|---|---|---|
| `flat-sites`, 20 Mbit/s | 36.7, 30.2, 30.8 | 29.4, 28.1, 26.8 |
| `switches`, 20 Mbit/s | 44.9, 36.2, 43.9 | 38.8, 34.7, 34.5 |
| `flat-sites`, 200 Mbit/s, 600 MB, each daemon on one core | 12.6, 10.3, 9.2; RSS 74 MB | 9.4, 9.6, 9.5; RSS 62 MB |

My script dropped the completion times of that series. On a saturated host, side by side, the last machine of `flat-sites` had 1.37 and 1.40 before, and 1.36 and 1.42 after. There `switches` timed out with both builds.
Without the batches, at `32da0d8a` on an idle host, the last machine of `switches` had 1.36, 1.24 and 1.24 for seeds 701 to 703. It has no control with those seeds; other seeds gave 1.22 to 1.26 before these changes.

A comparison of `32da0d8a` with `8964bde` had a member at 2.96 against 3.79 s/GB, but that crowd on one disk took 6.9 against 6.1 s, with overlapping ranges. The manual's later one has 5.3 against 5.8 s.

## Batches by themselves

`1b2c978e` alternately without and with the batches, on an idle host with 32 cores and no AVX-512. Three cases ran at a time on separate cores, with the same new seeds for both builds. Every output was verified.
The first run without batches and the second with them had about 40 s of CPU steal.

| Case | Without | With batches |
|---|---|---|
| `switches`, six seeds: the last machine | 1.27, 1.26, 1.34, 1.40, 1.30, 1.29 | **1.25, 1.24, 1.24, 1.24, 1.25, 1.26** |
| The most copies into a switch; CPU s/GB of all daemons | 1.6 to 3.2; 38.1 to 47.7 | 1.7 to 2.0; 34.8 to 37.6 |
| `flat-sites` at 60 Mbit/s, 240 MB: last; CPU s/GB | 1.08, 1.09, 1.09; 31.4, 23.3, 23.3 | 1.07, 1.10, 1.09; 23.3, 24.6, 23.5 |
| `flat-sites` at 200 Mbit/s, 500 MB | 1.09, 1.09, 1.10; 15.0, 12.1, 12.3 | 1.09, 1.09, 1.09; 12.1, 11.3, 11.4 |
| Four fetchers at 1 Gbit/s on tmpfs: ratio; a member's CPU s/GB | 1.010 to 1.012; 5.66, 5.41, 5.20 | 1.012 to 1.017; **4.92, 4.52, 4.48** |
| Four fetchers on ext4 without a rate limit: a member's CPU s/GB; RSS, MB | 3.35, 3.21, 3.18; 133 to 139 | 3.31, 3.31, 3.21; 135 to 155 |

The batches save 16% at the rate of the main job, and nothing without a rate limit, where the earlier batches of 1 ms already applied. I had feared for `switches`, but it was faster in all six pairs. Why was not traced.

## The start of a fast transfer

A profile in steps of 0.1 s showed a transfer on four cores using only two of them for its first 0.4 s. A window starts at six pieces and follows a rate that is averaged over a second. From the first tick, both engines slept for 1 to 2 ms
after each batch, and so small a window does not cover that. The batches now begin after four ticks, and the cores are busy from the first 20 ms.

| 419 MB one to one on tmpfs, 6 cores of a shared host, seven runs in random order | Fastest, s | Median, s |
|---|---|---|
| `1b2c978e` | 0.64 | 0.72 |
| With the longer batches | 0.65 | 0.68 |
| And an initial window of 24 pieces | 0.70 | 0.78 |
| **And no batch in the first four ticks** | 0.56 | **0.59** |

On that host, the last machine of `flat-sites` at 20 Mbit/s had 1.13, 1.24, 1.17 and 1.16 at `1b2c978e`, and 1.22, 1.20, 1.15 and 1.22 with both changes and that day's others, for the same four seeds.
The mean is 0.02 worse, which four pairs cannot tell from noise. `switches` was not compared again.

The slowest runs of the table took 1.1 to 1.8 s in every row. A sweep of 2 GB on that host could not tell other variants apart: no batches at all, no pacing of the sealing, two sealing threads, two writers, an earlier second store worker, and smaller commits.
With six cores, the transfer uses 4.4. The likely limit is the hand-over of each file's write lock between sleeping threads, since a write to tmpfs takes 0.6 s/GB. One thread that does all writes of a file was not built.

Between `32da0d8a` and `ff519405`, on different idle hosts, 2 GB one to one went from 2.61 to 2.37 s, and four fetchers at 10 Gbit/s from 1.21 to 1.12. `8964bde` had 3.14 and 3.02 s, and 1.73 on both.
rclone had 2.19 s (1.89–2.32) on the first and 2.63 s (2.03–3.20) on the second, so most of the change from 0.84 to 1.11 of its speed is its own variation. The 60 GB file was not measured again; 8 GB took 5.4 s in one run.

## Not built

| Option | Why not |
|---|---|
| Pieces of 1 MiB | No entry, copy or message records the piece size, so `8964bde` accepts no other. Release levels cannot exclude a device that joins with it later, or rolls back. 60 GB has 512 KiB already |
| The sharer's copy after the upload | It saves 0.6 of 4.9 s/GB one to one. But a fetch ends only with the `Share`, which would then precede the only durable copy, and the user may change the source from then on |
| `vmsplice` into the socket | It saves the zeroing and the copy. Between two daemons of one host, a page stays in the receiver's queue after its acknowledgement, so the sender cannot tell when to reuse it |

`aws-lc` has no AES-GCM for VAES without AVX-512, which `ring` has. A second cryptographic library for those processors was not tried, since `ring` cannot encrypt out of place.

## What stands in the way

One to one, the passes alone are about 4.2 of the 4.9 s/GB without AVX-512, by the rates of the profiles: four hashes, four ciphers, two writes, two reads and TCP. Twice libtorrent's speed on four cores allows 3.5, and 1.5 times rclone's 3.0.
Those targets need a promise to go. For a member, what remains is direct writes that are submitted in batches, and fewer uploads that miss the cache, which is the choice of pieces.

Wrong guesses: that polling at an interval is batching without its cost, and that a shared host with half of its processor time stolen can compare two variants.
