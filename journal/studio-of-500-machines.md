# A studio of 500 machines

## The questions

1. Does each class stay within 1.15 of its bound with 400 fetchers on separate machines, when switch uplinks, fast machines, slow disks, other shares and
   failures come together? [The run with 120 machines](studio-on-separate-machines.md) had segments of 15, whose uplinks were no bottleneck. With 62 machines
   behind the same uplinks they are one, and one host cannot carry 400 fetchers at 100 to 500 Mbit/s.
2. Is a second transfer, with remembered zones, faster than the first?
3. Has the [flat run](full-size-run.md) of 400 fetchers at 200 Mbit/s gained or lost since `8964bde`?

## Method

`bench.studio.machines.step` with `machines-500`, at `d7e7a08e`, three trials in one group, each run once. Three sites are 65 to 135 ms apart. The first has four segments of 63
machines, and the others two of 62. Each pair of segments of a site has 500 Mbit/s. Standard machines have one core and 100 Mbit/s. 48 have three cores and 500 Mbit/s, the sharer among them,
and 24 have disks of 8 MiB/s in each direction. Ten other shares run, 10 to 15 machines are killed, and 15 to 22 are frozen. Links are tunnels with an MTU of 60,000 that use the machines' cores,
and other tenants took 12 to 14% of the median machine's processor time, and up to 60%. All 1,245 outputs that appeared matched their sources, and no daemon crashed.

**The limit** for 2.4 GB is one copy at the machine's own rate, times 1.04 for TCP: 200 s for a standard machine and 40 s for a fast one. A slow disk needs 287 s.

## Where the time went at `d7e7a08e`

| Class (count) | Trial | Verified output, s: 50% / 90% / last | Over the bound | Downlink; uplink busy, % | Daemon; stolen, % of the cores | Disk busy, % |
|---|---|---|---|---|---|---|
| Standard (322) | First | 220 / 234 / 260 | 1.10 / 1.17 / 1.30 | 90; 76 | 8; 14 | 1.5 |
| (312) | Second | 216 / 228 / 271 | 1.08 / 1.14 / 1.36 | | | |
| Fast (36) | First | 56 / 66 / 66 | 1.39 / 1.65 / 1.65 | 72; 76 | 12; 20 | 6.5 |
| (39) | Second | 53 / 58 / 61 | 1.32 / 1.44 / 1.54 | | | |
| Frozen (15), less that time | First | | 1.08 / 1.16 / 1.30 | | | |
| (22) | Second | | 1.05 / 1.09 / 1.14 | | | |
| Slow disk (20) | First | None before the limit was lifted at 383 s | Above 1.33 | 51; 17 | 6; 15 | |

The last three columns are medians up to the class's 90%. Every first piece arrived within 2.3 s, and every output within 0.4 s of the last piece, except on slow disks.
The second trial ended before a slow disk could finish.

### Why the last ones were last

- **The large site learned only half of each zone.** 10 to 15 copies entered each of its segments, and 7 to 14 in the second trial, against 1.2 to 3.2 in the other sites. About half of a segment stayed
  in one mixed zone with members of two other segments, and took half of its bytes from them. The other half had a correct zone, but was slower (10 against 11 MB/s), because it had no spare uplink and also supplied the first half.

  | Standard machines, first trial: median; last | Under 35% stolen | Over 35% |
  |---|---|---|
  | The large site | 1.13; 1.27 | 1.20; 1.30 |
  | The two other sites | 1.06; 1.13 | 1.11; 1.22 |

- **Fast machines were not short of a source.** The sharer sent its one copy in 41 s, all to fast machines, and retransmitted a further 25 to 35%. Each fast machine nevertheless progressed at 48 of 60 MB/s throughout, with its uplink
  75 to 85% busy. The fall in distant sites that [120 machines](studio-on-separate-machines.md) showed is gone.
- **Slow disks alternated between reading and writing.** While the read-back ran at the disk's rate, each write waited for it, and the machine received 0.3 MB/s for 30 to 60 s. While writes ran, each sync covered a larger
  backlog, and the read-back waited. One machine had 880 MB left to read at its last write.
- **Other shares** were `saved` after 2.7 times their bound at the median. The two worst, at up to 25, had started before the cut and ended with it. Their fetches mostly waited for the cut, which has the higher priority.

## The flat run

8 GB at 200 Mbit/s, with ten other shares, without switch limits, fast machines, slow disks or faults. The limit is 320 s at the nominal rate. It has three sites instead of six, and the group remembered the zones of the earlier trials.

| Over the nominal limit | 50% | 90% | 99% | Last | Median CPU s/GB; RSS, MB | Stolen, %: median; most | Other shares' `saved`: median; worst |
|---|---|---|---|---|---|---|---|
| [`8964bde`](full-size-run.md), on other machines | 1.096 | 1.115 | 1.197 | 1.213 | 4.7; 79 | 5; 44 | 3.1; three unfinished |
| `d7e7a08e` | 1.078 | 1.121 | 1.228 | 1.288 | 6.0; 135 | 13; 61 | 1.1; 1.7 |

**The tail of 53 s is processor time.** Each of the last 15 machines had its only core 74 to 95% busy: 9 to 22% for the daemon, 18 to 61% for other tenants, and the rest for the tunnel and the sampler.
The last of the 229 machines that lost under 15% had 1.12. The other shares now meet their target.

## After the changes

The question: do the new rules for merging zones, the source's limit of pieces in flight and the changes for slow drives close those gaps on separate machines, with the same seeds?

The same studio ran on new machines, which lost less to other tenants: 4 to 5% at the median, against 14%. **That alone explains part of each gain.** Each trial ran once.
The *candidate* is `af788d9a` without its last fixes, and with three changes that were then only patches: the [flight limit](source-flight-limit.md), [relays in large zones](zone-relays.patch) and
[longer batches](wakeups.md#batches-by-themselves). Every output that appeared matched its source, and no daemon crashed. Cells are 50% / 90% / last over the bound.

| First transfer, seed 1001 | `d7e7a08e` | Candidate | `af788d9a` |
|---|---|---|---|
| Standard (322) | 1.10 / 1.17 / 1.30 | 1.07 / 1.17 / 1.18 | 1.09 / 1.11 / **1.16** |
| Fast (36) | 1.39 / 1.65 / 1.65 | 1.41 / 2.08 / 2.15 | 1.22 / 2.00 / **2.02** |
| Slow disk (20) | Above 1.33 | 1.20 / 1.24 / above 1.34 | 1.17 / 1.19 / **1.20** |
| Frozen (15) | 1.08 / 1.16 / 1.30 | 1.05 / 1.09 / 1.10 | 1.07 / 1.12 / **1.20** |
| Copies into a segment of the large site; of another | 10 to 15; 1.2 to 1.8 | 3.0 to 6.9; 1.8 to 5.4 | 1.7 to 3.6; 2.9 to 5.1 |
| Other shares' `saved`: median; worst | 2.7; 25 | 2.2; 7.9 | 2.1; **37** |
| The median fetcher's CPU s/GB; RSS, MB | 7.8; 106 | 6.7; 102 | 6.1; 99 |

The candidate's second transfer, with seed 1002, had 1.05 / 1.12 / 1.20 for the standard class and 1.36 / 1.58 / 1.81 for the fast one, with 8 to 11 copies into each segment of the large site.
So remembered zones were worse than new ones. That trial ended before the slow disks and the last frozen machines could finish. `af788d9a` has not run a second transfer.

### Where the time went at `af788d9a`

| Class | Limit, s | Last piece, s: 50% / 90% / last | Verified output, s | Downlink; uplink busy, % | Daemon; stolen, % of the cores |
|---|---|---|---|---|---|
| Standard | 200 | 218 / 221 / 233 | 218 / 221 / 233 | 90; 81 | 7; 4 |
| Fast | 40 | 49 / 80 / 81 | 49 / 80 / 81 | 79; 84 | 8; 6 |
| Slow disk | 287 | 286 / 287 / 291 | 335 / 341 / 345 | 59; 11 | 5; 4 |

- **The standard class has a tail of 12 s.** The last of the 296 machines that lost under 15% of their processor time had 1.15. The median is 1.09 in seven of eight segments, and the median relay sent only 0.08 copies.
- **The last fast machines became slower.** The 20 in the sharer's site had 1.13 to 1.25, but the 16 elsewhere 1.33 to 2.02, where they had had at most 1.56. Those of the slowest site named `switch_uplink` half of the time, and
  its segments received five copies each instead of under two. Their path has exactly the rate of one fast machine, so each further copy in their 40 s delays them. I guessed that the new rules separate two segments later, but [fast machines were in the wrong zone](fast-machines-in-zones.md).
- **Slow disks now write at their limit,** and have their last piece at 1.00. The read-back ends 49 s later.
- **A small share of a fast machine that fetched the cut** needed 94 s to be `saved`. It had [a weight of 1/64](saving-during-a-crowd.md#cause).

## The final build

The questions: do the changes to [the zones of fast machines](fast-machines-in-zones.md), to the source's queue, to the read-back of slow drives and to the weight of an only copy hold on 500 machines?
And is a second transfer still worse than the first? The wrong zones never arose by themselves on 73 machines, so a smaller studio cannot tell.

`25572c7f` ran both transfers once, in one group on new machines, which lost 5% of their processor time at the median and up to 60%. All 839 outputs that appeared matched their sources, and no daemon crashed.

| 50% / 90% / last over the bound | `af788d9a`, first | `25572c7f`, first (seed 1001) | Second (seed 1002) |
|---|---|---|---|
| Standard (322; 312) | 1.09 / 1.11 / 1.16 | 1.08 / 1.12 / **1.22** | 1.06 / 1.13 / **1.32** |
| The last of those that lost under 15% of their processor time | 1.15 | 1.14, of 278 | **1.22**, of 263 |
| Fast (36; 39) | 1.22 / 2.00 / 2.02 | 1.28 / 1.37 / **1.50** | 1.28 / 1.37 / **1.52** |
| Slow disk (20; 17) | 1.17 / 1.19 / 1.20 | 1.07 / 1.07 / 1.08, and **one unfinished** | 1.06 / 1.11 / 1.11, and one unfinished |
| Frozen (15; 22) | 1.07 / 1.12 / 1.20 | 1.06 / 1.09 / 1.09 | 1.03 / 1.07 / 1.12 |
| Copies into a segment of the large site; of another | 1.7 to 3.6; 2.9 to 5.1 | 3.3 to 7.8; 1.8 to 4.0 | 10.7 to 13.4; 1.9 to 4.6 |
| Other shares' `saved`: median; worst | 2.1; 37 | **1.6; 6.3** | **2.5**; one unfinished |
| The median fetcher's CPU s/GB; RSS, MB | 6.1; 99 | 6.8; 100 | 6.7; 107 |

The second transfer's sampling ended 310 s after the share, which is 1.08 of a slow disk's bound. One slow disk then had every piece but no output. Ten fetches of three other shares of 1.5 to 2.1 GB were unfinished, and one of those
shares was not `saved` after 214 s.

### Where the time went at `25572c7f`

| Class, first transfer | Limit, s | First piece, s: last | Last piece, s: 50% / 90% / last | Verified output, s | Downlink; uplink busy, % | Daemon; stolen, % of the cores | Disk busy, % |
|---|---|---|---|---|---|---|---|
| Standard | 200 | 2.6 | 216 / 223 / 245 | 216 / 223 / 245 | 91; 79 | 8; 5 | 1.4 |
| Fast | 40 | 1.9 | 51 / 55 / 60 | 51 / 55 / 60 | 74; 87 | 10; 7 | 6.7 |
| Slow disk | 287 | 38 | 286 / 289 / unfinished | 306 / 308 / unfinished | 65; 12 | 5; 4 | At the limit of its rate |

The last three columns are medians up to the class's 90%. Fetchers named their `downlink` as the bottleneck for 83% of the time, `sources` for 10% and the `disk` for 6%.

- **The standard tail of 22 s is processor time.** The six machines above 1.15 had each lost 36 to 60% of their only core. In the second transfer, 13 were above 1.15, and eight of them had lost under 15%.
- **Fast machines seem limited by their uplinks,** which are 87% busy while their downlinks are 74% busy. About a tenth of what each segment sends is retransmitted. The worst case has gone, since no segment's fast machines end after 1.50,
  but the median rose from 1.22. The last one took 62% of its bytes from other segments.
- **Slow disks now meet the target:** the read-back ends 20 s after the last piece instead of 49 s. The exception was the replica of another share of 1 GB. It started the cut 37 s late, wrote that pin beside it, and had 89% at 1.17.
  Placement chose it before any transfer had shown that its disk is slow.
- **The large site's zones are still mixed in a second transfer,** with 11 to 13 copies into each segment. Machines that did not fetch the first file have no zone. That costs the median nothing here, because each segment has three
  uplinks of five node rates, but it would on a narrower one.
- **Processor time did not fall,** although batches save 16% at 1 Gbit/s on one host. The machines of the two runs differ.

## What stands in the way

1. The fast class has no spare uplink: each member must upload a whole copy at its own rate, and about a tenth of all that is sent is a retransmission. Where those packets are dropped was not traced. Only its few idle members could relay at that rate.
2. Standard [machines without a zone](fast-machines-in-zones.md#what-remains) are not placed in a second transfer.
3. Placement knows a slow disk only after a transfer has shown it.
4. The flat run has not been repeated since `d7e7a08e`, and 60 GB does not fit on these machines.
