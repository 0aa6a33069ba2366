# Fast machines in the wrong zone

## Problem

On [500 machines](studio-of-500-machines.md), the fast machines outside the sharer's site ended at 1.33 to 2.02 of their bound, and a second transfer was worse than the first.
Figures are the last fast machine over its bound. Seeds below 100 were used for tuning.

## The trace

Each machine had recorded its bytes from each sender in intervals of 5 s. Summed by class and segment, they show the zones. This is the slowest site from 16 to 42 s. Its path has 62 MB/s, of which the fast machines need 31.

| MB/s into | The first segment | The second |
|---|---|---|
| Fast machines, from fast ones | 9 | 17 |
| Fast machines, from others | 10 | 2 |
| Relays | 0 | 24 |
| Three standard machines in the wrong zone | 23 | |
| Other standard machines | 16 | 13 |

**In both distant sites, the four fast fetchers of one segment were in the zone of the other.** They fed that segment's relays, and their own standard neighbours imported across the path.
Three of those followed after 10 s, probably because their quickest paths now led into that zone. The fast machines fell 15% behind, and the full path delivered the rest in a further 35 s.

**The second transfer had another cause.** Machines that had not fetched the first file have no zone, so they form one that spans all segments. Of 72 such standard machines, 29 took over 35% of their bytes from
other segments, against 14 of the 289 others. Five of six slow fast machines that I checked were new too.

## The question for 73 separate machines

The simulator did not misplace fast machines. So which latencies does a real coordinator see, and do new rules repair such a zone? A second cluster asked the same of the final rules, and of a second transfer.
Both had the layout of `segments`: a distant sharer, and two segments of 4 fast and 32 standard machines. The file had 1.5 GB, so the bound is 25 s, of which the start takes 3.

| Median latency, ms, with the wrong zones | Inside a segment | Across the path |
|---|---|---|
| Between fast machines | 32 | 452 |
| To a fast machine from a standard one; the reverse | 139; 183 | 331; 367 |
| Between standard machines | 283 | 434 |

The fast machines see a contrast of 14, but the clustering compared their paths with the 283 ms of a standard machine, and found no bottleneck.

| Zones at the start | `1b2c978e` | The first three changes, and the stalled paths | Final, without the rule for machines that have no zone |
|---|---|---|---|
| None | 1.28, 1.15 | 1.15 | 1.20, 1.17 |
| Right, but four fast and two standard machines are wrong | **1.44**, unrepaired for 28 s | 1.18, repaired after 3 s | 1.15, 1.15 |
| The same with one fast machine | | | 1.17 |
| Those of a first transfer | | | 1.15 |

Each figure is one run. **The wrong zone never arose by itself on 73 machines,** so its origin on 500 is inferred: in the first 6 s only 1 MB/s passed between the fast machines of two segments,
which would leave the coordinator their samples from an idle network.

## The simulator

Separate machines have a queue for each sender on such a path. With that, and with queues of 150 ms, the simulator has their latencies and their results:

```sh
python3 -m bench.studio.simulate SIMULATOR segments segments-misplaced --size-mb 1500 --environment '{"queues_by_sender": true, "buffer_ms": 150,
  "segment_bytes": 59948, "uses_bbr": true, "lan_round_trip_ms": 2, "drops_at_uplink": true, "drops_messages": true, "pause_fraction": 0.01, "commit_delay_ms": 300}'
```

With 50 ms, the announcements of fast importers are lost, and they expire at the coordinator. Real machines did not show that. The first three rows below and the fifth predate this calibration. Means of eight seeds vary by about 0.04.

| Change | `segments-misplaced`, mean: before; after | Kept |
|---|---|---|
| Latencies are relative to those of the same two classes | With four wrong machines 1.29; 1.20. With one to four 1.31; 1.32 | Yes |
| A node keeps up if it has the rate of its class, not of the site | 1.32; 1.29, from one seed that went from 1.55 to 1.35 | Yes |
| A path is forgotten once its receiver's latency has doubled | With the next row 1.29; 1.23. Not measured alone | Yes |
| A path without a piece reports the age of its oldest claim | Added to the final rules 1.19; 1.20 | No |
| Paths between fast machines suffice for a bottleneck | 1.29; 1.22. But fast machines formed zones before the others, and `segments` had 1.25 | No |
| A cluster of fast machines moves to a zone that is nearer beyond the noise | 1.25; 1.21 | Replaced by the last row |
| The farther of two such clusters leaves, if necessary for a zone of its own | 1.21; 1.28. Its standard neighbours then lack a fast importer, count as undersupplied, and flood the path | No |
| **The farther one moves to the nearest other zone, and so does a zone of fast machines alone** | 1.26; 1.19, over 16 seeds | Yes |

I also let a lagging fast machine import from other sites however many equals it has. That took four seeds from 1.52, 1.27, 1.24 and 1.26 to 1.48, 1.20, 1.20 and 1.26, and cost up to 0.36 further copies between sites.
It helps only where those paths avoid the congested link, which is not so behind a switch, and was removed.

## Results

| Simulated | `1b2c978e` | Now |
|---|---|---|
| `segments`, seeds 1000 to 1007: mean, worst | 1.24, 1.53 | **1.13**, 1.18 |
| `segments-misplaced`, the same | 1.62, 1.86 | **1.21**, 1.28 |
| `machines-500` with 2.4 GB, seeds 1001 and 1002, without the rule for machines that have no zone | 1.38, 1.37 | 1.36, 1.31 |
| A quarter of the machines have no zone and the others the right one. Mean and worst of seeds 1 to 8 | 1.51, 2.05 | 1.37, **1.57**; without that rule 1.46, 1.72 |
| `studio-60` with 1 GB, seeds 1008 to 1021. Mean of the last standard; fast; desk machine | 1.15; 1.39; 1.12 | 1.14; 1.35; 1.10 |
| `studio-60`, seeds 1000 to 1007, without that rule. The same | 1.12; 1.26; 1.13 | **1.16**; 1.23; 1.13 |
| `switches`; `desks`; `flat-sites` at the real scale, means of seeds 1 to 8 | 1.22; 1.32; 1.13 | 1.23; 1.31; 1.13 |

Real daemons ran alternately on six cores of a busy host, which were 44 to 93% busy. The later build lacks the rule for machines that have no zone, has the longer batches of the engine, and was not optimized at link time.

| Last machine, from seed 2001 | `1b2c978e` | Later |
|---|---|---|
| `flat-sites` | 1.14, 1.19, 1.15 | **1.21**, 1.21, 1.15 |
| `switches` at 7 Mbit/s with 28 MB | 1.19, 1.22 | **1.25**, 1.21 |
| `desks`, the same: the desks; the others | 1.38; 1.31 | 1.34; 1.10 |
| `fast-10x`, the fast machines | 1.37, 1.45, 1.27 | **1.51**, 1.37, **1.39** |

So few runs cannot tell these differences from noise. Twelve simulated seeds of `fast-10x` have a mean of 1.45 before and 1.44 now.

## What remains

- **Machines without a zone form one across all segments.** That is the second transfer's fault, and only its fast machines are now moved. The others see too little contrast once most of the site has right zones.
  They could be placed while they relay the first transfer, or import nothing together and each take from the quickest zone.
- **A standard machine in the wrong zone is invisible** while the path is mildly congested: 250 against 280 ms. Each costs a fifth of the path. Two do no harm, and three delay the fast class.
- **The remedy for undersupply floods the path.** Each such machine takes all stripes from arbitrary members of other zones.
- **The simulated 500 machines still end at 1.3.** That was not traced.
