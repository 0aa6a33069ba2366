# A studio on separate machines

## The questions

1. Zones and rate classes were designed in the simulator and on scaled links of one host, with pieces of 64 KiB. Do they hold with large pieces, a
   kernel and a disk for each machine, and real delays between sites? One host cannot carry 96 fetchers at 100 to 500 Mbit/s. The smallest studio with
   several machines of each class behind each uplink is `machines-120`.
2. Does a gigabit crowd finish within 1.06 of the nominal time on disks of 2,000, 500 and 250 MB/s, now that the read-back overlaps the transfer? On one
   host all daemons share a disk. Sixteen machines repeat the [earlier measurement](full-size-run.md#the-read-back-at-1-gbits).

## 120 machines

`bench.studio.machines.step` with `machines-120 --size-mb 2400 --seed 1001`, one run of `7eadcd8` and then one of `8964bde`, each in a new group. Three sites
are 65 to 135 ms apart. Eight segments stand for switches, with 500 Mbit/s between two of one site. Standard machines have one core and 100 Mbit/s; the
sharer and 15 others have four cores and 500 Mbit/s. Eight have disks of 8 MiB/s in each direction. Two other shares run, three machines are killed, and
four are frozen for 22 to 45 s. The links are tunnels with an MTU of 60,000 that use the machines' cores. Every output that appeared matched its source.

**The limit** is one copy at the machine's own rate, times 1.04 for TCP: 200 s for a standard machine and 40 s for a fast one. A slow disk needs 287 s.

| Class (count) | Build | Last piece, s: 50% / 90% / last | Verified output, s | Over the bound | Downlink; uplink busy, % | Daemon; stolen, % of the cores | Disk busy, % |
|---|---|---|---|---|---|---|---|
| Standard (72) | `8964bde` | 208 / 214 / 226 | 209 / 215 / 227 | 1.05 / 1.08 / 1.14 | 94; 72 | 8; 2 | 0.9 |
| | `7eadcd8` | 209 / 218 / 232 | 209 / 218 / 232 | 1.05 / 1.09 / 1.16 | 94; 74 | 8; 2 | 1.1 |
| Fast (13) | `8964bde` | 117 / 158 / 184 | 118 / 159 / 186 | 2.95 / 3.97 / 4.65 | 33; 39 | 5; 4 | 2.5 |
| | `7eadcd8` | 53 / 97 / 111 | 53 / 97 / 111 | 1.34 / 2.43 / 2.77 | 72; 57 | 9; 8 | 5.3 |
| Frozen (4), less that time | `8964bde` | | | 1.04 / 1.06 / 1.06 | | | |
| | `7eadcd8` | | | 1.04 / 1.07 / 1.07 | | | |
| Slow disk (6) | `8964bde` | 210 / 214 / 214 | None after 360 s | Above 1.25 | | | |
| | `7eadcd8` | 209 / 230 / 230 | None after 400 s | Above 1.39 | | | |

The last three columns are medians up to the class's 90%. The first piece arrived within 1.8 s everywhere.

| | `8964bde` | `7eadcd8` |
|---|---|---|
| The cut's `saved`, over one upload to the best replica | 5.3 | 5.3 |
| The two other shares' `saved` | 1.3, 9.1 | 6.6, 9.3 |
| Copies on the sharer's interface, retransmissions included | 2.4 | 2.0 |
| The median fetcher's CPU s/GB; its peak RSS, MB | 7.4; 76 | 7.6; 95 |

### Why the last ones were last

- **Fast machines in other sites waited for sources.** Those of the sharer's site had 1.2 to 1.4, the slowest of them with half of its processor time stolen.
  All four in the site 135 ms away ran at 70% of their link until the fast machines of the sharer's site finished, and then at the standard rate (2.1 to 2.4). One that is 65 ms
  away ran at about the standard rate for 90 s, and then at its own (2.8).
- **A disk that is slower than its link wrote first and read afterwards.** Its syncs always took over 0.5 s, so the reads yielded until the last write: 287 s of writes, and then
  reads at the same rate, which extrapolates to 2.0. Yielding assumes that reads and writes share one rate. These disks limit each direction separately, as cloud volumes do.
- **`saved` follows the replica's link.** It came after 211 s, which is the time of a standard machine. Placement does not know rates yet.
- **The segments were no bottleneck for standard machines,** not even at `8964bde`: each has up to three paths of five standard links. So this run tests rate classes, but hardly zones.
  A run that is to test them needs about one fast link for each segment in all.
- **CPU per byte did not fall at 12 MB/s,** where a core is a tenth busy and each piece wakes its threads anew.

The simulator reproduced the fall in the distant site, and `a3208c6` removes two of its causes ([roles](roles-by-outcome.md)). `0427f7c` keeps reading beside a slow
sync ([read-back](read-back.md)). Neither has run in this studio.

## 16 machines at 1 Gbit/s

`machines-16 --size-mb 10000 --node-mbit-s 1000 --without fast disks switches others kills sleepers`, alternating `470b058` and `8964bde`, each in a new group. The machines have
8 cores, in three sites 65 to 135 ms apart. Five each have disks of 2,000, 500 and 250 MB/s in each direction, and 13 fetch. **The limit** is 80 s at the nominal rate.
Every output that appeared matched its source. Seed 1002 has no result for either build, because its source was ready a second after the scheduled start.

| p50 / last over 80 s | `8964bde`, seed 1001 | Seed 1003 | `470b058`, seed 1001 | Seed 1003 |
|---|---|---|---|---|
| Last piece, all disks | 1.08 / 1.09 | 1.10 / 1.21 | 1.10 / 1.24 | 1.11 / 1.19 |
| Output, 2,000 MB/s | 1.12 / 1.14 | 1.16 / 1.16 | 1.11 / 1.24 | 1.11 / 1.11 |
| Output, 500 MB/s | 1.32 / 1.34 | 1.38 / 1.46 | 1.10 / 1.13 | 1.14 / 1.19 |
| Output, 250 MB/s | 1.58 / 1.58 | 1.60 / 1.60 | 1.10 / 1.12, and one unfinished | 1.11 / 1.16 |
| `saved` | 1.57 | 1.61 | 1.10 | 1.12 |
| The median fetcher's CPU s/GB; peak RSS, MB | 4.5; 80 | 5.1; 82 | 5.8; 125 | 5.4; 123 |
| Copies on the sharer's interface | 1.19 | 1.17 | 1.29 | 1.20 |

- **The read-back has left the critical path.** Each output appeared within 0.4 s of its last piece, on every disk. At `8964bde` that took 5, 20 and 40 s.
- **The target of 1.06 is missed, because the last piece arrives at 1.10.** In this topology `8964bde` had it at 1.08 to 1.10, against 1.04 in [two sites](full-size-run.md#the-read-back-at-1-gbits).
  Plain TCP was not measured here. The sharer's interface counts up to 150 MB/s on a link of 125, so it probably retransmits a fifth of what it sends.
- **The last piece came about 0.02 later than with `8964bde` in both pairs, and the daemon used 7 to 27% more processor time.** Two pairs cannot tell that from noise, and the cause is not known.
- **The last machines lost processor time to other tenants:** 28% for the one at 1.19, 32% for the one at 1.24, and a third for the one that had 93% when the sampling ended at 1.35. No machine with under 10% was later than 1.13.

### At `25572c7f`

The same studio on new machines, which lost at most 7% of their processor time, with a new group for each seed. `8964bde` did not run beside it. All 39 outputs matched their sources.

| p50 / last over 80 s | Seed 1001 | Seed 1002 | Seed 1003 |
|---|---|---|---|
| Output, 2,000 MB/s | 1.12 / 1.14 | 1.11 / 1.12 | 1.10 / 1.12 |
| Output, 500 MB/s | 1.14 / 1.17 | 1.11 / 1.14 | 1.09 / 1.13 |
| Output, 250 MB/s | 1.12 / 1.14 | 1.11 / 1.12 | 1.10 / 1.13 |
| The median fetcher's CPU s/GB; peak RSS, MB | 4.4; 119 | 4.2; 115 | 4.2; 113 |

The disk makes no difference, and each output appeared within 0.3 s of its last piece. **The network stands in the way of 1.06:** downlinks are 89 to 91% busy, and the sharer's segment retransmits 10 to 11% of what it sends,
while no other retransmits anything. The sharer has to send one copy at its full rate, so a flow's recovery from a drop delays everybody. Where those packets are dropped was not traced. Pacing the sharer just below its measured rate is untried here.

## What to do next

1. Find why the sharer overruns its uplink, and measure plain TCP beside it.
2. Profile a member on an idle machine at 1 Gbit/s, against `8964bde`.
