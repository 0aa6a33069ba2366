# Emulating delay, loss and slow disks in the benchmarks

## Problem

The targets include a 100 ms path with 0.1% loss, and disks that are barely faster than the link. The test kernel has no
netem, and its block I/O controller is mounted as cgroup v1, which has no `io.max`. An emulator that adds its own loss or
stalls would be measured instead of the product, so each was checked alone. All figures are single runs on two cores that
were also compiling.

## Delay and loss

| Option | Result |
|---|---|
| netem | Not in the kernel |
| Our own relay between two TUN devices | Only reasoned. It could pass batched TCP segments and reach higher rates, but per-packet loss would then mean splitting them by hand |
| `wirefilter` between two tap devices (chosen) | Measured below |

UDP datagrams of 1,472 bytes, with 50 ms of delay each way. Each cell gives the two directions.

| Offered load | Configured loss | Lost | Median one-way delay | Reordered |
|---|---|---|---|---|
| 97 Mbit/s | 0 | 0 and 0 of 24,000 | 50.6 and 50.5 ms | 0 |
| 97 Mbit/s | 0.1% | 19 and 25 of 24,000 | 50.6 and 50.5 ms | 0 |
| 370 and 340 Mbit/s | 0 | 38,719 and 0 of 120,000 | 55 and 181 ms | 0 |

So `--link wan` runs at 100 Mbit/s. Whether reelswarm fills 1 Gbit/s under the same delay and loss is a question that
this emulator cannot answer on two cores.

## Disks

Each node gets ext4 on its own loop device. cgroup v1 attributes writeback to the root cgroup, so the limit is set there,
for that device alone. At 1 MB/s, writing and syncing 3 MB took 3.02 s, and reading it took 3.04 s.

The totals hid a fault. A loop device reads ahead 2,560 KiB, so sequential 256 KiB reads returned in three bursts, at 0.5,
1.6 and 3.0 s. At the scaled-down rates that would idle the sharer's uplink for seconds, which no real disk does. With
64 KiB of read-ahead, the reads return every 0.24 to 0.28 s.

## Observing 1,000 nodes

- Starting `ip` for each node's counters cannot be done several times a second (reasoned). One read of `/proc/net/dev` in
  a site's router covers all its nodes. A sample of 120 nodes took 1.2 ms of CPU.
- Importers are identified from outside, by the bytes on a node's connections to other sites (`ss`), so the `killed`
  scenario works for any scheduler and for libtorrent.
- Sources came from `os.urandom`, 270 MB/s per core, now come from OpenSSL, and are compared by SHA-256, 850 MB/s per core. Both run in 8 MiB
  chunks on all cores. BLAKE3 would be faster, but measuring reelswarm would then need more than the standard library.
