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

I expected calibration to matter. It moves most ratios by less than 0.02.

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
