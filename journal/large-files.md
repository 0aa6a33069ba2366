# Large files, the page cache and directories

## Problem

25 GB ran at 64% of the rate of 8 GB, and the target is 90%. 10,000 frames took 1.28 times one file on tmpfs and 1.62
times on ext4, and the target is 1.2. [docs/performance-transfer.md](../docs/performance-transfer.md) has the results.

The options are behind temporary switches in `92a5a37` and `68502df`. The first was merged without its changes, and
`e7f26ed` removed the second. Cells list seconds in the order of the runs. Options alternated, and every output was verified.

## The cause

`/proc/vmstat`, `/proc/stat` and the disk's counters were sampled every 5 s while 22 GB went to two fetchers. There were
three states:

| State | Transfer (MB/s) | Disk writes (MB/s) | Disk busy | System time (cores) |
|---|---|---|---|---|
| Fast | 670–940 | 1,300–1,800 | 79–86% | 4–5 |
| First use of memory pages | 185–220 | 370–470 | 31–36% | 7–8 |
| Slow disk | 195–220 | 380–510 | 97–100% | 1 |

- **Memory.** A page that the guest has not used recently costs a page fault in its host. `dd` wrote 6 GiB at 0.28 GB/s
  through the page cache, and at 2.0 GB/s with `O_DIRECT`.
- **The disk.** Six consecutive `dd` runs of 8.4 GB with `O_DIRECT` wrote 1.7, 0.88, 0.50, 2.0, 0.82 and 0.48 GB/s. A
  transfer of 8 GB can fit into one fast period, and one of 25 GB cannot.

Wrong guesses: dirty pages stayed under 500 MB, far from throttling; reclaim began only in the last seconds; and the cost
of a piece does not grow, since 25 GB still reached 910 MB/s near its end. The final sync writes only those dirty pages.

## Attempts on large files

2 GB, with everything on ext4 and AVX-512, without `--prefault`. Only two runs each:

| Option | 8 cores | 2 cores |
|---|---|---|
| Unchanged | 4.29, 7.09 | 8.51, 7.93 |
| `O_DIRECT` for copies and the output | 2.76, 3.26 | 5.84, 5.20 |
| `O_DIRECT` for the source too, with 8 workers | 3.09, 3.33 | 4.11, 3.66 |
| `sync_file_range` every 8 MiB | 6.26, 9.66 | |
| `POSIX_FADV_DONTNEED` for all four files | 2.92, 2.24 | 3.69, 3.77 |
| Both of those | | 3.27, 3.63 |
| `RWF_DONTCACHE` writes; on 2 cores the source is evicted too | 2.22, 2.30 | 2.98, 2.91 |
| libtorrent | | 72.86, 8.22 |

With two fetchers, one run each: 8 GB took 37.6 s unchanged, 25.6 s with `O_DIRECT` and 12.1 s with eviction. 22 GB took
82.5 s unchanged, and 44.9 s with eviction, on memory that the previous run had touched.

**Most of these gains come from avoiding the host's page faults, which a physical machine does not have.** A memory
cgroup of 1 GiB for both daemons makes the file larger than their memory, and makes every option reuse its pages:

| Option, with 1 GiB of memory | 8 cores | 2 cores |
|---|---|---|
| Unchanged | 1.92, 1.97, 2.03 | 3.82, 3.26, 3.64 |
| **Evict the source and the output** | 1.97, 1.88, 1.60 | 3.64, 3.41, 3.44 |
| Evict the copies too | 1.80, 1.85 | 3.71, 3.55, 4.03 |
| The second row, with `sync_file_range` every 16 MiB | 1.86, 1.78 | 3.10, 3.61, 3.37 |
| That, with `POSIX_FADV_WILLNEED` 16 MiB ahead | | 4.46, 4.10, 3.58 |

| Option | Decision |
|---|---|
| Evict the source and the output | Chosen, from 1 GiB. The medians fall by 5%, which is within the noise. It halves the pages that a transfer leaves cached, and the daemon rarely reads these again |
| Evict the copies, or `RWF_DONTCACHE` | Rejected. Eviction had no consistent gain with limited memory, and a peer that lags by over 32 MiB would be served from the disk |
| `O_DIRECT` | Rejected. It has the same cost for peers, and was slower than eviction: each worker waits for a write of 256 KiB |
| `sync_file_range` | Rejected: no certain gain |
| Prefetch a single file | Rejected for now. It cost 22% on 2 cores with this disk's readahead of 8 MiB. With 128 KiB and 8 cores it gained 18%: 2.31, 2.33, 2.31 against 2.78, 2.82, 3.06 |

## Attempts on directories

In a profile on tmpfs and 2 cores, `open`, `statx`, `close` and `utimensat` were 2% of the samples. The unchanged code
took 5.20 and 6.46 s against 5.45 and 5.15 s for one file, so the earlier 1.28 was probably noise, or specific to AVX-512.
On ext4 those calls were 3.5%, and the cores were idle for 15%.

ext4, 2 cores without AVX-512, 1 GiB of memory, the same data in each run:

| Option | Runs | Median |
|---|---|---|
| One file | 4.13, 7.89, 5.42, 4.70 | 5.06 |
| Unchanged | 5.79, 6.05, 6.39, 6.66 | 6.22 |
| **Prefetch files 16 MiB ahead, instead of doubling the workers** | 5.69, 5.49, 6.97, 6.15 | 5.92 |
| `sync_file_range` after each write to a frame, and every 16 MiB of a copy | 6.90, 5.69, 7.89, 8.05 | 7.40 |
| Create each file at its first write | 6.87, 5.43, 6.69, 6.57 | 6.63 |
| Evict the source and the output | 9.26, 5.56 | |

Prefetching was chosen. Its gain is within the noise here, but it also won each pair on 8 cores (2.73 and 2.67 s against
3.04 and 3.78 s) and on a host with much CPU steal (5.74 and 7.08 s against 6.13 and 10.26 s). There, single runs of the
next two options took 4.77 and 4.20 s, which the table did not confirm. The macOS call, `F_RDADVISE`, is only type-checked.

## Next ideas

- Measure 80 GB on a physical disk. No virtual disk here had the space or a steady rate.
- Prefetch a single file where the volume's readahead is small.
- `F_NOCACHE` for sources and outputs on macOS, where nothing is evicted.
- Against libtorrent, only fewer passes can help. The plaintext digest and the encryption of connections are two each.
