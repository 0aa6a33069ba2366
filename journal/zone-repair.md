# Starved desks, mixed zones and stray members

## Problem

Three failures remained after [zones](zones.md) and [long transfers](outcome-in-long-transfers.md):

- Real `desks` had gone from 1.43 to 1.82, and `desks-nested` took over 2.3 times its bound.
- On 500 separate machines, half of each segment of the large site stayed in one zone with two other segments, and 10 to 15 copies entered each.
- Now and then one member of a desk switch finished at twice its bound, long after the others.

I traced each fetcher twice a second: its zone, its flags, and each peer's latency, claims and backlog. The coordinator logged the reports.
Figures are the last machine over its bound, and simulated unless they say otherwise. Seeds below 100 were used for tuning. Equivalent variants differ by about 0.05.

## Desks: the sender's window

The simulator does reproduce the regression, at the rate and size of the real run. I disabled each suspect in turn (`desks`, 14 Mbit/s, 48 MB, mean of seeds 1 to 4).

| Disabled | Last desk |
|---|---|
| Nothing | 1.85 |
| Suppliers for the undersupplied; sparing the uplink | 1.64; 1.59 |
| Avoiding slow senders | 1.77 |
| Keeping settled nodes; a full window as evidence; deputies; the receiver's second window | 1.88; 1.91; 1.84; 1.94 |

None was the cause. A real desk member lacked 50 to 90 pieces that its neighbour had, 52 ms away, and got no offer for over 10 s. The neighbour's upload window was full of slots for other zones, which took
400 ms each across the congested uplink. The member then counted as behind and undersupplied, and those remedies imported further copies. Only the receiver had a separate window for other zones.

| Uploads to other zones | `desks`: desks; others | `desks-nested`: desks; others |
|---|---|---|
| Share the window | 1.85; 1.37 | 2.69; 2.53 |
| Take at most half of it from the inside | 1.35; 1.28 | 1.42; 1.56 |
| By mistake, a free slot was offered both inside and outside | 1.34; 1.18 | 1.29; 1.30 |
| Limited to 30% | | 1.58, with one stray; 1.28 |
| Have 30%, and never count against the inside | | 1.31; 1.27 |
| **Have a fifth, and beyond it what the inside leaves** | 1.25; 1.13 | 1.29; 1.24 |

All rows but the first include the changes to the clustering below. For half an hour I compared variants with a "baseline" that had the mistake of the third row, and found it only when the cleaned code did worse.

## Mixed zones: two vetoes and a missing model

`switches-21x16` has the layout of a site of the main job. Most of its switches became right zones within 8 s. Those with the widest uplinks formed one zone of about 20, which ran at 75% and was never split,
although its members reported 23 ms from their own switch and over 100 ms from the others. Four things combined:

| Cause | Change |
|---|---|
| Beside congested switches, the paths between two uncongested ones are fast, so they merged | Each cluster gets a delay term as a receiver and as a sender, fitted to the paths between clusters. Queues add up, so only a path that avoids a congested link is faster than the sum. A merge needs that discount. In the unit test, wrong merges fell from 10 of 10 seeds to 1 |
| Whole segments of 50 merged in their first 6 s, while pieces from before the move were still arriving | A zone of 8 has settled at once |
| The veto against merging settled zones counted the nodes that change zones, so it also undid every split into three or more. The veto for nodes that keep up did the rest, since a mixed zone keeps up at the cost of the others | Neither applies to a part that a bottleneck separates from its zone |
| The mixed zone was the largest, so all right zones counted as small, and it had to supply them | Small is relative to the median member's zone |

A path with many pieces now also weighs up to four times as much as a probe. Its own gain was within the noise.

| Variant, seed 1 | `switches-21x16`, 50 Mbit/s, 250 MB | Four segments of 63 with a limit for each pair, 25 Mbit/s, 130 MB |
|---|---|---|
| Before | 1.38 | 1.14, with two segments merged |
| Splits exempt from the vetoes, and the median size | 1.26 | |
| The discount as a further test, the median size, and no vetoes | 1.19 | 1.16, and segments merged and split repeatedly |
| The discount as the only test, the median size, and no vetoes | 1.16 | 1.30, the same |
| **All of the table above** | 1.19 | 1.09, with four zones and two strays |

**I expected the sum to replace the vetoes and the older contrast.** It does not. Where each pair of segments has its own limit, delays do not add up. And alone it let five free machines join a desk, since one lucky piece
is far below a desk's large term.

## Stray members

A desk member in the zone of another switch had its three real neighbours open from the start. A probe only opened a peer, so for an open one it did nothing, and the path was never measured again.
In a large site, its six probes of each round also went to the largest zones, and they had backed off before the member was found to be behind.

Now a slow device probes open peers again, an outlier starts with the clusters whose latency is like its own, and the first report of being behind resets the back-off.
Two traced strays went from 1.77 to 1.31 and from 1.36 to 1.20. Six other seeds changed by 0.05 at most, and the three parts were not measured alone. Renewing the probes of all devices did not help the second stray (1.46).

## Relays in large zones

[This patch](zone-relays.patch) lets relays join clusters of 12 without severe congestion. `switches-mild` went from 1.17 and 1.15 to 1.13 and 1.11, and the four segments did not change. But the most copies into a switch
of `switches` at 1 Gbit/s rose from 2.1 to 2.7, and no quiet host was free for real daemons, so it is not applied.

## Results

Real daemons, alternating on one 32-core host, with the four cases side by side on cores that were at most 75% busy. Seeds 2001 to 2003. The later build has the window and the clustering, but not the probes for strays.

| Case | `6878119c` | Later |
|---|---|---|
| `desks --node-mbit-s 14 --size-mb 48`: the desks | 1.68, 1.91, 1.80 | **1.33, 1.43, 1.32** |
| The others | 1.26, 1.27, 1.38 | 1.16, 1.13, 1.16 |
| `desks-nested`, the same: the desks | 2.30, and two runs unfinished after 125 s | **1.36, 1.37, 2.25** |
| The others | 2.39, and those two | 1.27, 1.29, 1.25 |
| `switches --node-mbit-s 16` | 1.38, 1.29, 1.55 | 1.25, 1.26, 1.24 |
| `flat-sites` | 1.20, 1.16, 1.19 | 1.20, 1.19, 1.21 |

The run with 2.25 has the signature of a stray, but was not traced. `flat-sites` is up to 0.03 worse in two pairs, which three runs cannot tell from noise.
With the probes for strays, one pair on a busy host had 1.56 against 1.71 at `d7e7a08e` for `switches` (8 Mbit/s, cores 88 to 94% busy), and 1.18 against 1.16 for `flat-sites` (10 Mbit/s, 76%).
Simulated at 1 Gbit/s with 4 GB and seeds 1000 and 1001, `switches` has 1.04 and 1.05, with **1.1 to 2.1** copies into each switch. `desks` has 1.13 with seed 1000 and the patch, where it had 1.36.

## What remains

- **Two levels of switches.** `switches-nested` has 1.37 to 1.59. Each zone below a second-level uplink imports its own copy, and in `studio-2000` the last machines are below such a link.
  The importers of a stripe could be ordered by the discounts between their zones, which the clustering now computes, so that siblings supply each other.
- **Wrong site labels** are unchanged, at 1.37 to 1.52. A link of two node rates carries a copy for the site and one for its travellers. They would have to find their real site by round trips, and visit it.
- **A stray that keeps up stays,** and costs its switch one copy. In `switches-21x16`, the members of mildly congested switches can remain spread over several zones.
- **On separate machines,** the remaining errors began with [fast machines in the wrong zone](fast-machines-in-zones.md).
- **Seed 1 of `dozen-limited-pairs`** still exceeds its limit. It was not traced.
