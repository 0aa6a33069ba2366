# Passes over the bytes, and wakeups

## Problem

On two cores, 2 GB took 6.5 s against libtorrent's 4.8 s, and the target is half of libtorrent's time. A crowd took about
90 CPU s/GB. [cpu-per-piece.md](cpu-per-piece.md) has the earlier attempts, and
[docs/performance-transfer.md](../docs/performance-transfer.md) the results. **Both targets against libtorrent are
still missed**, as are those for directories and large files.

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

## Next ideas

- `O_DIRECT` for ciphertext copies, which avoids the page cache and allows parallel writes to one file.
- Opening a directory's next files early, with `POSIX_FADV_WILLNEED`.
- Measure the disk alone over a minute, to learn whether it explains the lower rate at 25 GB. CPU per GB did not grow.
