# CPU time per piece

## Problem

At scale `large`, 800 fetchers move 17,000 pieces of 16 KiB a second. The daemons took 118 CPU seconds per GB, the
32-core host was 94% busy, and the p99 ratio was 1.29, against 1.12 for 48 fetchers with the same file and links.

A profile of the whole host: 33% in the kernel's packet path, most of it the testbed's routing and rate limits; 14% in
writes to tmpfs, mostly the first touch of a page; 25% in user space, with no function above 1.2%; 13% in `epoll_wait`
and `futex`.

| Attempt | CPU s/GB before | After | Kept |
|---|---|---|---|
| Primary connections and the engine on one thread, at `small` | 113 and 129 | 111 | Yes, but the gain is within the noise |
| Small pieces read and written on the event loop (commit `9836690`), 800 fetchers, on different hosts | 118 | 112 | No: a hung volume would stop gossip |
| 32 KiB pieces instead of 16 KiB, 48 fetchers | 101 | 81 | Yes |

The guess that thread wake-ups were most of the cost was wrong: most of it follows bytes and packets.

The piece size is now four times the square root of the file size, which gives 32 KiB at 32 MB. That costs about 0.035
of ratio at that size when CPU is plentiful (see [crowd-scheduler.md](crowd-scheduler.md)), and changes nothing for files
of 2 GB and more.

The 1.29 above was the first run on its host, and had much CPU steal. Later runs with 16 KiB pieces gave 1.16
([baseline.md](baseline.md)), so larger pieces made the run valid but not faster. The next step is 16 KiB pieces with about
15% less CPU: fewer packets per piece, and no allocation per event.

## Fast links

Estimated CPU seconds per GB for one sharer and one fetcher, from single-core rates:

| Work | Count | s/GB |
|---|---|---|
| tmpfs writes: two copies and the output | 3 | 1.6 |
| BLAKE3: plaintext twice, ciphertext three times | 5 | 0.85 |
| TCP and TLS copies | | 0.9 |
| AES-256-GCM: sealing and TLS, at both ends | 4 | 0.35 |
| Reads | 2 | 0.3 |
| Signatures | | 0.25 |
| Total | | 4.3 |

libtorrent took 3.1 s/GB on the same host, with one write, no encryption and untimed hashing. So on two cores this design
cannot reach its speed, let alone twice that. 1 GbE needs about half a core across both ends, and 10 GbE five cores and
2.4 GB/s of disk writes at a fetcher.

Concurrent writers of one file spun on its inode lock, which was about a third of the daemons' samples on 32 cores. They
now wait on a lock in user space (commit `9a794c1`). Before that, 2 GB took 1.64 and 1.71 s at 9.0 and 9.6 s/GB on 32
cores, and 6.5 s on two. [`docs/performance.md`](../docs/performance.md) has the figures after it,
which show no gain: that profile came from a host whose first touch of a page was slow.
[fetcher-storage.md](fetcher-storage.md) and [bulk-transport.md](bulk-transport.md) are the other two attempts.

[data-path.md](data-path.md) continues this work.
