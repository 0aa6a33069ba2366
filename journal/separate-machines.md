# Separate machines

## Problem

Every measurement ran on one host, in network namespaces. Does a question remain that only a cluster of virtual machines
can answer?

| Question | On one host | On the available cluster |
|---|---|---|
| Power loss on one machine while the others continue | The fault test drops one daemon's unsynced writes, hundreds of times in a run | The same fault, also emulated |
| Throughput under delay and loss | Real TCP at 100 Mbit/s, 100 ms and 0.1% loss | Delay and loss are also emulated |
| A crowd at 1 Gbit/s with delay | Only simulated | Its tunnels carry a few hundred Mbit/s per node at an MTU of 1,500, so a run would measure them |
| Real sleep, switches, network interfaces and macOS | Not tested | Not available |

## Question

The first decision was to use no cluster. A review then pointed out that every real crowd had used pieces of at most 32 KiB,
which never travel on lanes, while every piece of a 60 GB file does. Does a crowd with large pieces, gigabit links, delay and a
disk for each machine stay near its bound, and does the simulator predict it? One host has neither the cores nor the disks.

## Method

Linux virtual machines in three sites, with round trips of 60 ms between sites, one daemon and one ext4 disk each. One shares a new random
file, and all others subscribe. Time runs from `share` until the output exists, and every output's BLAKE3 hash matched the source's.
The machines are connected by tunnels that use their cores, and single flows varied between 370 and 999 Mbit/s under a limit of 1,000.
Nine flows into each machine averaged 968 Mbit/s with CUBIC and 946 with BBR. The large MTUs make TCP's work easier than on Ethernet.

## Results

| Crowd | Bound | Mesh window | p50 (s) | Last fetcher (s) |
|---|---|---|---|---|
| 17 fetchers with 4 cores, 3 GB, 300 Mbit/s, MTU 9,000 | 80.5 s | 20 ms | 90.5, 89.7, 90.3 | 94.9, 94.0, 93.1 |
| 11 fetchers with 8 cores, 8 GB, 1 Gbit/s, MTU 60,000 | 64.1 s | 20 ms | 77.9, 78.6, 77.7 | 81.8, 80.3, 80.6 |
| The same on other machines, alternating with the next row | | 20 ms | 84.0, 79.7 | 93.3, 80.5 |
| | | **50 ms** | 74.3, 74.4, 68.7 | 75.1, 74.8, 71.7 |

At 300 Mbit/s the ratios were 1.12 and 1.17, where the simulator gives 1.10 and 1.11. At 1 Gbit/s they were 1.22 and 1.26 against 1.06 and
1.08, so the simulator is optimistic exactly where the main job runs. The loss was in the steady rate, about 105 MB/s, and would have grown with
the file. Loaded connections inside a site had a round trip of 20 ms, which is the whole mesh window; the window assumes that it is negligible.

I had [chosen 20 ms in the simulator](crowd-scheduler.md#gigabit-links). Its p99 for three seeds, at 1 Gbit/s:

| Crowd | 20 ms | 50 ms | 100 ms |
|---|---|---|---|
| 90 fetchers, 5 GB | 1.067, 1.069, 1.067 | 1.061, 1.064, 1.058 | 1.090, 1.094, 1.092 |
| Its drops per piece | 0.000 | 0.021 | 0.033 |
| 50 fetchers, 4 GB, `uneven` | 1.41, 1.23, 1.55 | 1.48, 1.13, 1.43 | |
| `killed` | 1.15, 1.08, 1.14 | 1.07, 1.08, 1.08 | |
| Site links of 1 Gbit/s | 1.12, 1.10, 1.12 | 1.11, 1.11, 1.20 | |
| Site links of 100 Mbit/s | 1.50, 1.57, 1.52 | 1.52, 1.58, 1.54 | |

## Decision

The mesh window holds 50 ms. It costs 0.02 at p50 with site links of 1 Gbit/s, and the last of 800 simulated fetchers of 60 GB
needs 531 s instead of 519. 100 ms has no real result: my script restarted the inviter
while the others were joining, which spoiled that series. Real sleep, switches, network interfaces and macOS remain untested.

## Later questions

One host can answer neither of these, since its delay lines run in user space and it has no 110 disks.

1. With Ethernet's MTU, 0.3% loss and no BBR, do more TCP lanes or QUIC give a crowd and one fetcher their full speed? 20 machines in three sites answer it: [site-lanes.md](site-lanes.md).
2. Do relays bring the last of 54 gigabit fetchers within 1.17 in every run? That needs the 55 machines of the working day and as many idle ones: [stripe-relays.md](stripe-relays.md).
