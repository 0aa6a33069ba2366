# Wakeups, lane threads and slow disks

## Problem

[Earlier work](piece-path.md) left a crowd member at 3.4 CPU s/GB, against a target of 2.0. [Resumable sealing](resumed-shares.md) then made a crowd on disks of 100 MB/s slower, for an unknown reason.
**That reason is found. The targets for processor time, against libtorrent and rclone, for 10 Gbit/s and for frames are still missed.**

`6acb3378` has the small changes and both changes for slow disks, but neither design for the lanes. That exact combination was not timed.

## Where the time goes

`perf` at `131b4f96` or slightly later, in CPU s/GB, on a busy host with AVX-512 and without link-time optimization. Each column is one run. A member is one of four fetchers on ext4.

| Work | Member, no rate limit | Member, 1 Gbit/s | Lone fetcher on tmpfs |
|---|---|---|---|
| BLAKE3: the ciphertext, and the plaintext from the drive | 0.49 | 0.55 | 0.44 |
| AES-GCM: the lane twice, and the piece | 0.43 | 0.57 | 0.26 |
| TCP | 0.65 | 1.21 | 0.31 |
| Write, sync, eviction and read-back | 0.51 | 0.84 | 0.91 |
| Other kernel work, mostly `futex` and `epoll_wait` | 0.39 | 1.51 | 0.16 |
| Other user code | 0.74 | 1.67 | 0.35 |
| Total | 3.21 | 6.35 | 2.43 |

**No pass over the bytes is left to remove.** A member has those of the prototype that reached 2.15, plus the copy into the page cache. The first four rows alone exceed the target.
The prototype had pieces of 1 MiB, which divide the last two rows by up to four, and which `8964bde` cannot fetch. At 1 Gbit/s, the rate of the main job, nothing is batched, and those rows are half of the total.

Two costs were not needed:

- Every socket is registered with the event loop, which dials or accepts it, but a lane runs on the daemon's workers. So a readiness event wakes the event loop, then a worker, and often a second worker.
- Each buffer of a piece searched all slabs, and read a header of each from memory: 0.05 to 0.09 s/GB.

## Measurements

One build had each change behind an environment variable. "Before" has all of them off, and "no journal" is `11b25237`. The hosts had 32 cores without AVX-512. A cell is the median of three runs with its range, and every output was verified.
**Except at 10 Gbit/s, five cases ran at once on separate cores, each with its variants in a fixed order.** Later variants had other neighbours, and that alone moved a result by about 10%.
A second series in random order had up to 880 s of CPU steal in a run, and shows only directions.

### The thread of a lane

Both candidates include the small changes below.

| | Before | Four loops, each of which polls its own lanes | [Adaptive](lane-threads-adaptive.patch): on the event loop up to half a core, then on the workers |
|---|---|---|---|
| Four fetchers at 10 Gbit/s, 3 GB, alone on the host: ratio of the last | 1.28 (1.28–1.29) | **1.19** (1.14–1.20) | 1.22 (1.18–1.22) |
| A member's CPU s/GB; peak RSS, MB | 4.74; 278 | 4.45; 166 | 4.45; 157 |
| Six fetchers at 1 Gbit/s, disks of 500 MB/s: p50 | 1.026 (1.021–1.032) | 1.037 (1.023–1.079) | 1.042 (1.031–1.053) |
| CPU s/GB of all daemons | 6.93 (6.79–6.98) | 6.20 (6.17–6.50) | **5.41** (5.21–5.51); by itself 6.23 (5.84–6.25) |
| The same crowd in the second series, at the same time: p50 | 1.46, 1.14, 3.07 | 1.46, 1.20, 3.18 | 1.58, 1.20, 3.59 |
| Four fetchers on ext4, no rate limit: a member's CPU s/GB | 3.79 (3.72–3.80) | 3.40 (3.30–3.54) | 3.18 (3.08–3.25) |
| The same in the second series | 3.11, 4.27, 3.98 | 2.82, 4.07, 3.68 | 2.95, 4.49, 3.99 |
| One to one on tmpfs, 8 cores, alone on the host: s | 1.74 (1.69–1.87) | | 1.79 (1.79–1.81) |

In one crowd with a variant on each fetcher, the long-lived threads slept 3.2 times for each piece before, 3.4 times with the socket registered at the workers, and 1.6 times with every lane on the event loop.

**Neither was adopted then.** The adaptive one saves most on an idle host, but its crowd was never faster than before, and under CPU steal it saved nothing: one thread that loses its core stops everything.
Four loops are the better design. The patch starts each loop with its first lane, so a daemon at its limit of threads or descriptors would abort there.

### Small changes

| Change | Own gain |
|---|---|
| The 32 slots that were returned last are reused first | A member: 3.79 (3.72–3.80) to 3.43 (3.10–3.45) s/GB. The profile explains under a third of that |
| Sealing threads release the recorded pieces before they seal more, and one thread instead of eight only releases | The sharer: 3.02 (2.94–3.07) to 2.73 (2.52–2.87) s/GB, but 3.08 together with the other two, so **not established**. Its RSS fell only from 127 to 123 MB: the window still fills at times |
| The last checks of a directory run on four threads, at both ends, with one `lstat` for each item instead of two | 10,000 frames: 3.85 (3.82–4.16) to 3.47 (3.31–3.63) s. In the second series, 3.96, 5.81 and 5.07 against 3.78, 5.84 and 5.16 s, so **not established** |

A share of 10 MB took 122 to 142 ms without the journal, and 146 to 162 ms with it, apart from runs beside other disk traffic or CPU steal. Nothing here changes that.

## Disks that are slower than the link

The ratio of `bench.flash_crowd` is against the link alone, 5.0 s for 600 MB. At 100 MB/s in each direction, the disk allows no less than 1.2, and 2.4 for a replica that also fetches. That replica is the last.

Its disk, sampled once a second, shows the rest. A checkpoint synced the pin, then the output, and only then started to read either. The page cache takes two copies at the link's rate, so each checkpoint is longer than the one before.
The disk writes for 12 s almost without a read, and then reads for up to 10 s. What is left at the end depends on where the last checkpoint begins, and **the journal has moved that point**: 300 MB were read early without it, and 150 MB with it.

| 600 MB at 100 MB/s | No journal | Before | Each copy is read after its own sync |
|---|---|---|---|
| p50 | 1.52 (1.51–1.60) | 1.72 (1.70–1.74) | 1.69 (1.69–1.74) |
| Last | 3.38 (3.36–3.39) | 4.35 (4.25–4.43) | 3.81 (3.80–3.97) |
| `saved` | 3.92 (3.91–3.92) | 4.23 (3.98–4.43) | 3.37 (3.33–3.58) |

The last column also has the adaptive lanes and the small changes. Syncing the output before the pin gained more in the second series, with 1,200 MB: the last had 2.81, 3.13 and 4.89 against 3.15, 3.58 and 5.37. Without the journal it had 3.45, 3.90 and 4.23.
The median's loss of 1 s remains. It fits a commit that waits behind a checkpoint of the sharer, which was not traced.

The throttle limits reads and writes separately. Where they share one rate, as on a real disk, an earlier read gains nothing in total.

## A restart during sealing

The studio benchmark asked the sharer for its status 3 s after the planned end of its outage, but a killed daemon exits only when its disk has answered. With a wait until the new daemon is ready,
the last of 18 fetchers in `sharer-restart-sealing` has 1.40 (1.38–1.43) for three random seeds, and no fetch fails. That build had the adaptive lanes.

## Wrong guesses

That passes could still be fused; that fewer wakeups would make one to one faster; that fewer sealing threads would return the sharer's memory; and that separate cores would isolate five benchmarks on one host.

## What remains

The four loops are now in use. [Wakeups](wakeups.md) and [slow drives](slow-drives.md) continue this entry.
