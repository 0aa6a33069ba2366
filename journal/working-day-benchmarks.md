# Measuring a crowd on a working day

## Problem

Release 0.1.0 reaches a p99 of 1.116 with 800 equal, idle nodes on scaled links. In a single run on 55 gigabit machines with three
other shares, its last machine needed 1.56 times its bound, and the target is 1.17. No benchmark in the repository had that traffic.

## The question for separate machines

At 1 Gbit/s with round trips of 15 to 230 ms, why do machines that also share or hold another file, and some whole sites, fall
behind, and does a change to the scheduler end that? The suspects are TCP's windows, the queues of a link that is full in both
directions, disks and CPU time. One host scales the links down 100 to 300 times, which removes all four, and its delay emulator
[stops at about 100 Mbit/s](benchmark-harness.md#delay-and-loss). The simulator was [optimistic on such links](separate-machines.md#results)
and needs real traces. Thirteen machines in four sites are the fewest that have all nine roles and some bystanders. Whether the result
holds when a site has 24 machines and the sharer serves five other sites needs 55.

## Calibration

The machines are virtual, and their links are tunnels that use their cores, so a link may be slower than its nominal rate.

| Option | Result |
|---|---|
| Nominal rate | Never too generous, but it blames the product for a slow machine. The docs quote this one |
| Plain TCP in both directions at once, before the set-up | 570 to 990 Mbit/s. A machine that measured 746 then received 994 in the crowd, and one trial scored 0.84 of its "bound". Acknowledgements queue behind data, and the previous trial's deletion still loaded the host |
| One direction at a time, after the set-up, raised to the best 5 s of the trial (chosen) | The median machine has 975 to 998 Mbit/s in all but one trial. The slowest has 340 to 900 |

I expected calibration to matter. It moves most ratios by less than 0.02, and none by more than 0.1.

## Causes in 0.1.0

Each machine samples `ss` once a second, which gives the rate from every peer for any system. On thirteen machines:

| Observation | Cause |
|---|---|
| All other sites receive 570 to 700 Mbit/s until second 35, and more afterwards, also with nothing else running | The importers in the sharer's site export nothing, so the sharer sends their stripes twice. This fits the rule that left exports to the source for 30 s once they were 1 s behind, which new lanes always are |
| A member that shares another file receives 450 Mbit/s on a free downlink | Its claims wait in its own uplink queue. Round trips inside a site rise from 2 ms to 30–65 ms, and the mesh window held 50 ms |
| A bystander loses 40% of its downlink | It is the replica of another share |
| Distant sites lose 4 s at the start, the sharer's site 2 s | Handshakes, and then about four round trips in which each new lane is limited by its receive window |
| 6% to 15% of the bytes on a full link are retransmitted | The emulated link drops what exceeds its queue |

CPU (45% to 65% of four cores, tunnels included) and disks (under 1% of I/O wait) were not causes.

## What each change gained

Thirteen machines, 6 GB, nominal p50 / last fetcher, one run each. The second row has the same scheduler as the first, so it shows the noise.
Rows are cumulative, and the last two each contain several commits.

| Commit | Change | Working day, seed 1 | Seed 2 | Idle, seed 1 |
|---|---|---|---|---|
| 0.1.0 | | 1.46 / 1.68 | 1.52 / 1.89 | 1.29 / 1.35 |
| `f5e95fb` | Space reserve and placement | 1.48 / 1.59 | | |
| `9f44990` | No replica lock on the data path; `saved` on the first device that completes | 1.51 / 1.79 | | 1.34 / 1.39 |
| `ae8222e` | One scheduler per device, with traffic classes | 1.19 / 1.42 | 1.21 / 1.32 | 1.22 / 1.58 |
| `88a878a` | CUBIC inside a site; queues measured with messages; stripes move only from a bottleneck | 1.13 / 1.20 | | 1.14 / 1.34 |
| `0c33c8d` | First copies routed by uplink queue; no eviction of a copy that peers download | | 1.12 / 1.16 | 1.11 / 1.14 |

Two faults appeared only on the real machines, at `ae8222e`:

- A machine evicted the cut's ciphertext the moment that its fetch completed, because its next job would have touched the space reserve.
  Its neighbours imported their last 0.7 GB again, which took 10 s. The traces looked like a scheduler fault; the daemon's log did not.
- In a site of two, all stripes moved to one machine and then to the other, and a sole importer gave its neighbour 430 Mbit/s on an idle uplink.

With one machine at half the link rate and one with a disk of 150 MiB/s, the others went from 1.30 / 1.36 to 1.14 / 1.26 at `95821fb`.
The slow link needed 1.02 in both, and the slow disk 1.68 and 1.66, because a fetcher writes every byte twice.

## Confirmation on 55 machines

Topology seed 101, and role seeds that nothing was tuned on. Nominal p50 / last fetcher; every trial that produced a result is listed. The working days
of 0.1.0 alternated with those of the two later commits. Its other trials ran half an hour before theirs, on the same machines.

| Scenario | Seed | 0.1.0 | `95821fb` | `c1ebd08` | `c1ebd08`, calibrated |
|---|---|---|---|---|---|
| `working-day` | 101 | 1.175 / 1.479 | 1.106 / 1.163 | 1.121 / 1.145 | 1.110 / 1.131 |
| | 102 | 1.380 / 1.648 | 1.108 / 1.156 | 1.122 / 1.156 | 1.115 / 1.152 |
| | 103 | 1.200 / 1.544 | | 1.134 / 1.244 | 1.127 / 1.185 |
| `idle` | 101 | 1.154 / 1.218 | 1.106 / 1.123 | 1.116 / 1.316 | 1.110 / 1.309 |
| | 102 | 1.329 / 1.345 | | 1.123 / 1.162 | 1.117 / 1.159 |
| | 103 | | | 1.131 / 1.257 | 1.127 / 1.219 |
| `killed` | 101 | 1.146 / 1.217 | | 1.132 / 1.281 | 1.124 / 1.280 |
| `limited-pairs` | 101 | | | 1.132 / 1.206 | 1.111 / 1.149 |

`ae8222e` gave 1.150 / 1.319 on a working day with seed 5, and libtorrent 2.768 / 2.787 with seed 101.

Whole sites and the sharers of other files no longer fall behind. What remains:

- **One to three stragglers**, different ones in each trial. With `idle` and seed 101, the second to last machine needed 1.125; the last had the
  busiest cores (75%) and an uplink of 700 Mbit/s, and received about 750 on a downlink of 995. Two trials ended later than 0.1.0's with the same seed.
- **`c1ebd08` may be slower than `95821fb`.** Its p50 is 0.01 higher in all three pairs. In between, the allowed queue was shortened to fit
  simulated Ethernet switches. Three trials do not show whether that also causes the stragglers.
- **The start.** At `ae8222e` the sharer had sent 180 MB after 4 s, which costs 2.6 s or 0.05. That part does not grow with the file.

## Scaled links

One run each with seed 11, on 32 cores. The first two columns share a host whose cores were contended, and the third had another. The runs of one
column overlapped, and the set-up of `large` had a lower CPU priority.

| Run | 0.1.0 | `07fb847` | `dc48ef4` |
|---|---|---|---|
| `large`, p50 / p99 | 1.111 / 1.123 | 1.126 / 1.128 | 1.105 / 1.122 |
| Admitting its 1,000 nodes | 88 s | 165 s | 122 s |
| `heterogeneous`, 264 fetchers, p50 / p99 | 1.54 / 1.76 | 1.24 / 1.70 | 1.21 / 1.78 |
| Its standard nodes, p50 / last | 1.54 / 1.77 | 1.21 / 1.36 | 1.18 / 1.33 |
| Its laptops | 1.57 / 1.77 | 1.54 / 1.70 | 1.50 / 1.85 |
| Its `saved` | 1.67 | 1.30 | 1.25 |
| `peak_hour`: the crowd's p50 / p99 | 2.24 / 3.28 | 1.52 / 1.80 | 1.61 / 1.75 |
| The median probe | 3.8 s | 3.5 s | 2.7 s |

Laptops no longer slow the others, but have not become faster. Admission did become slower. `07fb847` rebuilt its snapshot of all devices for each
new one, which would explain that; it was not profiled.

`peak_hour --heterogeneous --scale medium --node-count 300 --size-mb 16 --fetcher-count 1 --share-count 45 --duration-s 100` ran beside the set-up of
1,000 nodes, on a host that was 93% busy, so it does not count. Its p50 / p95 were 1.8 / 18 for `saved` and 2.0 / 36 for fetches.
