# Passes over the bytes, and wakeups

## Problem

On two cores, 2 GB took 6.5 s against libtorrent's 4.8 s, and the target is half of libtorrent's time. A crowd took about
90 CPU s/GB. [cpu-per-piece.md](cpu-per-piece.md) has the earlier attempts, and
[docs/performance-transfer.md](../docs/performance-transfer.md) the results. **Both targets against libtorrent are
still missed.** [large-files.md](large-files.md) has the later attempts on disks and directories.

## What the measurements hid

- **Two kinds of host.** One has AVX-512 and one does not, and both call themselves AMD EPYC. Nearly the same code took
  2.2 to 2.4 s on the first and 4.0 to 5.0 s on the second, while libtorrent took 4.5 and 4.2 s.
- **Page faults of the host.** The guests return free memory to their host. In two profiles, the first touch of a page
  was 39% and 57% of all samples. We allocate three times as many pages as libtorrent, so `--prefault` helps us more. The
  docs show a row without it.
- **libtorrent reported completion before its last write.** One run was 48 MB short. It now waits for `flush_cache`.
  Two of 23 later runs did not finish within 60 s. The cause is unknown, and may be that change.
- **Buffer alignment.** `pread` from tmpfs took 0.10 s/GB into a page-aligned buffer, and 0.43 s/GB into one that starts
  16 bytes later, on the host without AVX-512. With AVX-512 there was no difference.

## Large pieces: each change's own gain

2 GB on two cores without AVX-512, at `710e8c9` with one change switched off at a time. Cells list three runs in order.
The range with everything on covers most rows, so only the first two are certain; the rest were kept on their profiles.

| Switched off | Time (s) | Median against all on |
|---|---|---|
| Nothing | 4.99, 4.30, 4.00 | |
| Whole frames sealed on lanes, instead of TLS records | 5.46, 4.96, 5.04 | +17% |
| That, and the read buffer under TLS | 5.72, 5.27, 5.42 | +26% |
| Uploads from the piece cache | 4.68, 4.68, 4.49 | +9% |
| Page-aligned buffers | 5.02, 4.69, 4.22 | +9% |
| Sealing paced by a fast upload | 4.34, 4.63, 4.78 | +8% |
| Huge pages (since removed) | 5.36, 4.51, 4.58 | +7% |
| Engine events in batches | 4.31, 4.61, 4.46 | +4% |
| Buffer reuse | 4.35, 4.33, 4.28 | +1%, and 132 instead of 104 MB RSS |
| Signatures in batches | 4.21, 4.75, 4.23 | −2% |

With AVX-512, alternately and without huge pages, the code before these changes took 6.31, 4.95 and 6.23 s, and
`dfca37b` took 5.00, 3.38 and 3.95 s.

On 32 cores the limit is the lock on each file, which was idle while the next writer woke up. With one, two and three
writers allowed into the kernel, the medians were 2.29, 1.77 and 1.68 s, at 6.4, 7.6 and 8.5 CPU s/GB. Two were chosen.

## Rejected

| Option | Result | Why not |
|---|---|---|
| Huge pages for tmpfs files through `MADV_COLLAPSE` (`3d738c9`, removed by `dfca37b`) | With AVX-512: 2.16 and 2.43 s against 3.82 s on two cores, and 0.60 and 0.63 s against 1.66 s on 32. Without: 0.86 against 1.57 s on 32 | It would about meet both targets, but works only on tmpfs, where nobody keeps footage |
| No second encryption of pieces, with Ed25519 from aws-lc | 3.81 against 4.76 s without AVX-512 | It gives pieces to anyone on the network ([bulk-transport.md](bulk-transport.md)) |
| Ed25519 from aws-lc alone | About equal in a profile | No gain |
| Writes through `mmap` | 0.86 against 0.41 s/GB | Slower |
| `fallocate` before each write; writes of 4 MiB | 0.42 and 0.41 s/GB | No gain |
| Writing a ciphertext copy later, or never | Not built again | It delays `saved` or loses resumption ([fetcher-storage.md](fetcher-storage.md)) |
| Building aws-lc without jitter entropy | Not built | It runs once in a daemon or a `join`, and in no other command of the benchmark |

Wrong guesses: that a read buffer would recover nearly all the cost of TLS, and that buffer reuse would save time.

## Small pieces

On a slow link, a piece arrived as single packets, and each woke the daemon although TLS cannot use part of a record.
`SO_RCVLOWAT` now delays the wakeup until the record is complete. Writes are limited to ten segments, which a traffic
shaper forwards without splitting them. **That gain depends on shaped links with a burst of at least 15 kB**, as in the
benchmark. On a physical link only the first change should help.

Scale `small` with 32 KiB pieces, one run each, at the same time:

| Threshold | Write limit | CPU s/GB | p99 ratio |
|---|---|---|---|
| No | No | 95 | 1.165 |
| Yes | No | 67 | 1.160 |
| No | Yes | 67 | 1.155 |
| Yes | Yes | 62 | 1.156 |

So the earlier conclusion that wakeups were not the cost was half wrong: it counted them for each piece, not each packet.

## Directories

Writes waited until all 10,000 files existed, and four workers read the frames without readahead. Creation now overlaps
with writes, and there are more workers (`710e8c9`). On 32 cores and ext4, the time against one file went from about 1.6
(two runs) to 1.35 (three runs), but on different kinds of host, so the gain is not established.

## Results by processor

2 GB after these changes, as medians of three runs with their ranges. All but the second row used `--prefault`.

| Cores | AVX-512 | Commit | Volume | reelswarm (s) | libtorrent (s) | Relative speed |
|---|---|---|---|---|---|---|
| 2 | Yes | `583c8ba` | tmpfs | 3.20 (3.09–4.87) | 5.90 (4.91–6.54) | 1.84 |
| 2 | Yes | `583c8ba` | tmpfs | 5.19 (4.86–5.50) | 5.87 (5.36–8.33) | 1.13 |
| 2 | Yes | `583c8ba` | ext4 | 3.11 (2.99–3.89) | 6.11 (4.75–6.39) | 1.97 |
| 2 | Yes | `dfca37b` | tmpfs | 3.95 (3.38–5.00) | 5.67 (5.46–5.77) | 1.43 |
| 8 | Yes | `dfca37b` | tmpfs | 1.76 (1.53–1.91) | 3.99 (3.40 to over 60) | 2.26 |
| 2 | No | `dc10087` | tmpfs | 6.87 (5.87–7.14) | 6.51 (5.74–8.63) | 0.95 |
| 8 | No | `dc10087` | tmpfs | 2.08 (1.93–5.25) | 3.95 and 7.72; one run timed out | 2.04 and 1.47 |
| 32 | No | `dc10087` | tmpfs | 1.33 (1.23–4.73) | 4.52 (4.28–7.09) | 3.39 |

With AVX-512 the roofline is 2.85 CPU s/GB, and two cores ran at it: writes to tmpfs 1.25, BLAKE3 0.6, TCP 0.4,
AES-256-GCM 0.3, reading the source 0.15 and signatures 0.15. Without AVX-512 it is about 4.5.

## Rate-limited links at the release

Runs on busy hosts suggested a regression: `1g` gave 1.093 beside two other transfers, and 1.157 on two cores beside a
simulation. With free cores it gave 1.011.

`--link 10g --prefault` with 20 GB gave no result in three runs each of `5507327` and `1d92fb3`. The first of each timed
out after 150 s, and the others printed nothing. That run touches 100 GB, so it may have run out of memory; its error output
was not kept. With 6 GB, the first run of each commit timed out after 45 s, and the others gave 1.011 or 1.012.
