# The main job in the simulator

## The size that ran

**60 GB has still not run, so the targets of 587 s and 59 s are unmeasured.** It has about 105 million deliveries of a piece. One costs 250 µs on a host that lost 33 to 45% of its time to other tenants, which makes seven core-hours.
The largest site has 30% of them, on one thread. Twice, the first 10 to 12 s of the cut took nine to ten minutes. The largest size that ends within an hour there is 6 GB, with all 2,040 machines and the real rates.

The profile is flat. No line has over 4%, and the hot ones are first accesses to a packet, an endpoint, a peer or a piece set, which miss the cache.

| Attempt | Outcome |
|---|---|
| Short messages and batches in order skip the queues; hash maps for the counts | Kept. Not timed alone |
| A thread pool instead of new threads at each step | Kept. With deep allocator caches, ending threads had raised `malloc` and `free` to a fifth of the profile |
| No search for the rarest piece when the answer is `Busy` | In a [patch](cold-lanes-and-busy-answers.patch). Estimated at up to 12% |
| All three | 84 core-minutes for 20 million pieces, as [before](swarm-event-cost.md#a-studio-of-2000-machines) with another seed and load. **No gain is measured** |
| Threads inside a site | Not built. They would meet every 0.2 ms of simulated time, which needs idle cores |

## Where the time goes

`bench.studio.simulate SIMULATOR studio-2000 --seeds 1006 --size-mb 6000 --threads --details DIR`. The sharer has 10 Gbit/s, and 42 other shares have the cut's priority.
**The limit** is one copy over the slowest link of each machine, beside the other requested files: 50 s for a standard machine, and 5 to 7 s for a fast one.

Neither run had exactly a committed swarm. Both had a version of the [flight limit and the window growth](source-flight-limit.md), and [near replicas](save-nearby-crowd-sim.patch). The second also had the
[repair of mixed zones](zone-repair.md), and the rules below for the VPN and for fast machines, but not that for holders. It was stopped 90 s after the cut was shared, so *open* means unfinished by then.

Cells have 50% / 90% / the last machine. Times are in seconds.

| Class (count) | Run | 5% of the pieces | Half | Output | Over the own bound | Limited by, % of the time |
|---|---|---|---|---|---|---|
| Standard (382) | 1 | 4.7 / 5.2 / 6.6 | 28 / 30 / 39 | 56 / 61 / 74 | 1.12 / 1.21 / **1.47** | Sources 43, switch uplink 38, own link 19 |
| | 2 | 4.8 / 5.2 / 5.7 | 28 / 28 / 40 | 56 / 59 / 83 | 1.10 / 1.17 / **1.58** | Sources 57, own link 25, switch uplink 18 |
| Fast (108) | 1 | 3.9 / 4.4 / 4.4 | 8 / 8 / 10 | 12 / 14 / 14 | 2.08 / 2.38 / **2.38** | Switch uplink 62, sources 35 |
| | 2 | 4.3 / 4.5 / 4.8 | 8 / 9 / 9 | 14 / 15 / 15 | 2.39 / 2.53 / **2.53** | Switch uplink 48, sources 48 |
| Desk switch (93) | 1 | 5.3 / 6.6 / 13 | 31 / 39 / 63 | 59 / 75 / 96 | 1.16 / 1.39 / **1.87** | Switch uplink 46, sources 31, own link 22 |
| | 2 | 5.3 / 6.5 / 8.5 | 31 / 39 / 70 | 58 / 68 / open | 1.14 / 1.31 / open | Switch uplink 50, sources 29, own link 21 |
| Slow disk (64) | 1 | 4.7 / 5.2 / 5.5 | 30 / 42 / 47 | 74 / 92 / 107 | 1.14 / 1.31 / **1.49** | Disk 49, sources 20, switch uplink 18 |
| | 2 | 4.8 / 5.2 / 5.5 | 30 / 42 / 47 | 73 / open | 1.19 / open | Disk 50, sources 28, own link 13 |
| Wi-Fi (18) | 1 | 5.6 / 7.4 / 9.6 | 39 / 76 / 86 | 76 / 112 / 113 | 1.14 / 1.27 / **1.27** | Sources 47, switch uplink 29, own link 24 |
| | 2 | 5.5 / 6.9 / 8.4 | 39 / 63 / 79 | 75 / open | 1.22 / open | Sources 62, own link 21, switch uplink 17 |
| Sleepers (60) | 1 | 4.7 / 5.2 / 5.6 | 38 / 46 / 49 | 68 / 74 / 75 | 1.09 / 1.17 / **1.36** | Sources 44, switch uplink 34, own link 22 |
| | 2 | 4.8 / 5.2 / 5.4 | 37 / 46 / 49 | 67 / 72 / 75 | 1.07 / 1.12 / **1.16** | Sources 57, own link 28, switch uplink 14 |
| Late (24) | 1 | 3.2 / 3.9 / 4.4 | 27 / 29 / 37 | 52 / 56 / 70 | 1.04 / 1.11 / **1.39** | Sources 53, switch uplink 27, own link 19 |
| | 2 | 3.2 / 4.8 / 9.6 | 27 / 32 / 48 | 52 / 73 / open | 1.04 / 1.46 / open | Sources 49, switch uplink 30, own link 21 |
| VPN (40) | 1 | 19 / 23 / 25 | 109 / 162 / 195 | 188 / 277 / 311 | 1.67 / 3.00 / **3.28** | Switch uplink 54, sources 28, own link 18 |
| | 2 | 10 / 12 / 12 | 56 / 75 / 75 | Open | Open | Own link 60, sources 24, switch uplink 17 |

The last column is what each fetch names as its bottleneck, over its whole duration. The simulator has no processors. The median standard machine uploads 1.0 copies, so both directions of its link are about 90% busy.
In the first run the cut was `saved` after 12 s. The other shares' 88 fetches took 2.1 times their bound at the median, and 6.3 times at 90%.

### Why the last ones were last

- **A second level of switches.** The eight last standard machines of each run are below an uplink of 10 Gbit/s that carried about 14 copies, which takes 70 s. In the second run that is one uplink of the largest site, and the other five sites end at 1.10 to 1.20.
  Those machines kept up until about 28 s, and then fell to half of their rate or less. Each had 70 to 140 senders, so their zones probably kept changing. That was not traced.
- **The start takes 2.3 s,** which is half of the median's loss at this size and would be 0.5% at 60 GB.
- **Fast machines spend 4 s on their first 5%,** while the importers change. The sharer's site link also carries about 2 Gbit/s of other shares. They then reach about 6 Gbit/s, which would be 80 to 85 s for 60 GB.
- **VPN machines supplied each other,** and **three fetches of other shares nearly stalled**, at 71 and 171 times their bound, and one for good.

## Four traps

The first three were traced once a second, with every peer's claims and slots. Figures are simulated, for the last machine of the class.

| Trap | Evidence | Rule | Before | After |
|---|---|---|---|---|
| Machines at home have the same slow paths, so they become one zone, and pass one copy on through uplinks of a tenth. No uplink seems slow, since all downloads are as slow | `vpn-group --size-mb 1500`, seeds 1 and 2 | A device whose faster neighbours are over 15 ms away has a slow uplink once that is full, and takes all stripes from outside | 9.6, 4.0 | 2.0, 2.1 |
| Their window then stayed at 60% of the link | The same | Twice the window while the downlink has no queue. Three times was worse, and sparing the uplink gained nothing | 2.0, 2.1 | 1.7, 1.7 |
| Deferred neighbours announce 20 s of pieces at once, so a fast machine seems behind them. It loses its stripes, gets only what they have, and stays behind | One of `machines-120 --size-mb 1200`, seed 1. The jump in the announcements is inferred. This may be the [earlier 7.39](outcome-in-long-transfers.md#results), which was not run again | A slower neighbour with fewer pieces counts as gaining none | 2.56 | 1.59 |
| Two fast machines of a site each need half of the file over a congested switch, while holders elsewhere are idle. It looks like the fall to the standard rate [on separate machines](studio-on-separate-machines.md) | The same, seeds 1 and 2 | Below 80% of its rate and with at most three equals, it accepts all stripes from other sites | 1.59, 1.89 | 1.45, 1.57 |
| A site's last fetcher has no zone stripes, so it takes nothing from a holder in another zone, and declines that holder's pieces elsewhere. The exchange closes after 2 s and reopens with three probes, which hide the stall | All three fetches had exactly 1.43 pieces a second, which is three in 2.1 s. The cause is inferred from that | An importer accepts its stripes from such a holder | The new test needs 25 to 30 s | Under 23 s, of at least 20 |

On held-out seeds from 1001, these rules together with the patch gave the following against `d7e7a08e`. The VPN machines take their share of the site's uplinks now, which costs the standard class 0.03 in a case without relays.

| Case | Before | After |
|---|---|---|
| `vpn-group` | 2.87, 7.10, 2.21 | 1.54, 1.98, 2.17 |
| `machines-120` | 1.49, 3.78 | 1.40, **2.28** |
| `fast-10x`, mean of six; with a bound of 50 s, of two | 1.45; 1.18 | **1.50**; 1.16 |
| `fast-distant --size-mb 1500`, mean of two | 1.35 | 1.35 |

Real daemons ran these rules with only the window growth and the cheaper `Busy` of the patch, built without LTO, on 12 cores of a loaded host. None of the four traps has been reproduced on real daemons.

| Case | Last machine | For comparison |
|---|---|---|
| `switches`, seeds 4001 and 4003 | 1.23, 1.25 | 1.25, 1.22 without the rules, on another host |
| `flat-sites`, seed 4001 | 1.17 | 1.15 likewise |
| A tenth of 90 machines ten times as fast, with a bound of 12 s, seeds 4001 to 4003 | 1.21, 1.18, **1.48** | The cores were 53, 80 and 88% busy. The target is 1.25, and no earlier build ran beside it |

## What remains

- **Nested switches** are the tail of the standard class. Trace the zones below that uplink from 25 s on.
- **A fast machine is found by luck.** It shows its rate only if it gets a rare piece early, and otherwise needs 6 to 7 s. One piece from a fast sender shows nothing, because ten flows share that uplink.
  The speed of a physical interface would be an immediate prior, although the testbed could not test it. The 2.28 above was not traced.
- **Always deferring slower relays** improved the median of `machines-120` by 0.07, but starves the relays of a site that has one slow fetcher, which a test showed.
- **Near replicas are still a patch.** They cost `peak-hour` 0.05 at the median and 0.14 at the last machine, with the same direction in five of six seeds, so it is the second transfer and not noise. The daemon pays that too.
  Applying the patch needs new limits for that scenario, and `replica = Some(6)` in `disk_limits_a_fetch`, whose fetcher otherwise writes each byte twice.
