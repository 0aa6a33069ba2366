# Senders and roles in long transfers

## Problem

[Zones](zones.md) and [rate classes](roles-by-outcome.md) were tuned on transfers of 30 s, each on its own case. The main job lasts 500 s, in a studio that has all cases at once.
So I ranked the gaps in generated studios with bounds of 125 s (`studio-60`, seeds 1 to 16), and traced the last machines: their progress in tenths, their senders, and once a second each peer's claims, slots and latency.

All figures are simulated unless they say otherwise, and are durations over the machine's own bound. Seeds below 100 were used for tuning. The mean of eight last machines varies by about 0.03 between equivalent variants.

| Class | Last: mean; worst | Where the last ones waited |
|---|---|---|
| VPN | 1.66; 2.13, and 11.8 in one `studio-500` | Each of 16 neighbours gave one slot, on a cold connection 100 ms away, and the window counted at most 0.45 s as transit. Where every switch had its zone, the VPN machines were all that was left of the remaining zone. They imported one copy together, and passed it on through their slow uplinks |
| Slow disk | 1.35; 2.02 | The worst were the cut's replica, and wrote it twice. The others had their last piece in time, but had uploaded pieces that were no longer cached, which delayed the read-back |
| Wi-Fi | 1.34; 1.61 | They took the rarest pieces, so everybody asked them. A fifth of the medium carried uploads |
| Desk | 1.24; 1.77 | Claims across the desk's uplink filled the window, so a member answered `Busy` to its neighbour, which had 700 pieces for it. Or two members stayed in the zone of their parent switch, although their path was 13 times as quick as any other |
| Standard | 1.23; 1.52 | One stripe lagged until the end. A switch was congested too mildly to become a zone. A machine that shared another file had a queue at its uplink, which delayed its claims |
| Fast | 1.14; 1.35, and 2.7 with a bound of 8 s | Slow importers of other sites got as many claims as the sharer, whose offers waited. A fast machine in a small zone got no stripe with which to prove its rate |

## Design

Every restriction is now advice that the outcome can overrule. A fetcher compares three things that it can see: its progress with that of its neighbours, its window with their backlog, and the latencies of its senders with each other.
The [protocol](../docs/protocol.md#roles) has the rules.

| Observation | Consequence | Module |
|---|---|---|
| It is slower than its median neighbour, and pieces wait at its own end | It imports nothing. This replaces the graded import weight and its rule for a WAN limit, which made no difference in two cases beside it | `pace.rs` |
| Its download gains in 4 s without uploads | It goes on sparing its uplink | `uplink_trial.rs` |
| Its window is not full, although a neighbour has a backlog | That neighbour's pieces no longer count as being in the zone or the site | `supply.rs` |
| A stripe lags, although a supplier has it | The other importers of the zone divide it | `deputy.rs` |
| One sender is 2.5 times as slow as another without a backlog | It gets only claims for pieces that the other lacks | `sender_choice.rs` |

## Steps

The first row has four changes, which the next four rows measure alone, in one run for each seed.

| Change | Case | Before | After |
|---|---|---|---|
| A window for claims inside the zone; credit and transit for distant neighbours; deputies; suppliers for the undersupplied | `studio-60`, mean of the last: VPN; desk; standard | 1.66; 1.24; 1.23 | 1.33; 1.12; 1.17 |
| The window alone | Seed 8: the last desk; its VPN machine | 1.77; 1.87 | 1.15; 1.10 |
| Credit and transit alone | The VPN machines of seeds 1 and 8 | 1.99; 1.87 | 1.42; 1.94 |
| Deputies alone | The last standard machine of seeds 3 and 7 | 1.15; 1.25 | 1.11; 1.19 |
| Suppliers alone | Seed 15: the last desk; VPN machine | 1.39; 2.13 | 1.08; 1.83 |
| A full window counts as evidence of being behind, since a medium with a short queue shows no delay | The cell of `wifi`, last of two seeds | 1.33 | 1.17 |
| Avoid slow senders | The last of `switches`; the last desk of `desks-nested`, three seeds | 1.27; 1.86 | 1.23; 1.41 |
| Slow importers get two claims while the sharer has offers; a fast machine in a small zone gets stripes | Two fast machines that were 2.13 and 2.70 with a bound of 8 s, now with 6 s | | 1.87; 2.00 |
| A neighbour with a backlog does not block imports; a penalized importer gets no second trial | A fetcher with a tenth of the uplink announces the highest rate. Worst of 12 seeds, with a bound of 60 s, before the rule was limited to few such neighbours | 128 s | 77 s |

## What failed, and wrong guesses

- **I took Wi-Fi for a queue that a device can see.** The cell's queue is short, so pieces wait for retransmissions instead, and the first version never found a machine behind.
- **The next version found too many.** Members of a congested switch have the same symptoms. Once they stopped supplying each other, each imported its own copy: the desks of `desks-nested` went from 1.43 to 2.79.
  No threshold separated the two. Hence the trial, the comparison only inside a zone, and the exception for a neighbour that is near.
- **Declining slow senders in proportion to their latency** took four mildly congested switches without any zone from 1.17 to 1.06. But importers are slow senders too, and have the new pieces: `homes` went from 1.26 to 1.33,
  `limit-lan` from 1.17 to 1.23, and `flat-sites` from 1.14 to 1.16. Declining only those beyond 2.5 times the median took `switches` from 1.23 to 1.30. Both were removed.
- **Deputies between sites** duplicated 7 to 13% of the pieces on narrow links, whose class went from 1.09 to 1.14. They did not replace the coordinator's judgement either: without it, `limit-wan` had 1.35 instead of 1.17.
- **Claiming nothing from slower machines** cost the fast class 0.07. It gives away 40% of its uplinks at 2.5 times the rate, and needs the pieces that come back.
- **Taking only the oldest pieces from fast senders** keeps uploads in the page cache, and took slow disks from 1.30 to 1.24. Neighbours then have less to exchange, and the standard class went from 1.14 to 1.21.
- **Relays that serve the importers of all zones** sent 1 to 2 copies of what they received, and gained nothing. Relays without a zone had been sending only 1, so they now claim a piece only for neighbours in their own zone.
- **A limit on the sharer's pieces in flight,** as during [playback](playback.md), took `narrow-alone` from 1.06 to 1.02 and `flat-sites` from 1.14 to 1.11, but `ethernet-lossy` from 1.17 to 2.69.
  Applied only while the uplink has a queue, it still cost that case 1.39, probably because retransmitted messages look like a queue. The sharer therefore still overruns its uplink.
- **Importing whatever a neighbour with a backlog has** raised the copies into the worst site of `small-uneven` from 1.18 to 1.37. Limited to a third of the neighbours, it has 1.28, as without it. The rest is probably that of sparing uplinks.
- **More credit for importers** cost 3% behind narrow site links, so only the mesh has it.
- **Four changes to the clustering were within the noise:** more weight for paths with many pieces, a delay before a settled node changes zones, merging only congested zones, and clustering the slow nodes of a large zone anew.
  I kept two that each corrected a traced error, but whose own gain is no larger than the noise either: a node that keeps up is not moved, and a cluster that is behind is compared with its own inside paths.
- **The test of a lying importer passed by luck.** Four of twelve seeds exceeded its limit. I expected the coordinator to be too slow, but it had removed the liar after 9 s. The liar had imported everything by then, finished first,
  and blocked the import of each piece that it held. The test now has two of those seeds.
- **A test of narrow site links failed at 75.3 s against 75 s.** Over 16 seeds, the mean was 72.9 s before and 72.5 s afterwards, and at least two seeds failed with either. It now limits the mean of three.

## Results

**The result is mixed, and real daemons contradict the simulator for desks.** `3b03524e` and `b2dee46c` ran alternately on 32 cores. They also differ in other changes of that half hour.

These are 36 held-out studios (`studio-60`, seeds 1010 to 1045, bounds of 125 s). Cells have the mean p50, then the median, the mean and the worst of the last machine.

| Class (studios) | Before | Now |
|---|---|---|
| Standard (36) | 1.06; 1.13, 1.16, 1.44 | 1.07; 1.15, 1.16, 1.43 |
| Desk (22) | 1.07; 1.12, 1.14, 1.65 | 1.06; 1.05, 1.09, 1.27 |
| Slow disk (24) | 1.15; 1.23, 1.28, 2.01 | 1.11; 1.21, 1.25, 2.01 |
| VPN (18) | 1.49; 1.56, 1.59, 2.79 | 1.33; 1.46, 1.47, 2.40 |
| Wi-Fi (21) | 1.24; 1.29, 1.31, 1.61 | 1.18; 1.32, 1.31, **1.85** |
| Fast (32) | 1.16; 1.12, 1.25, 2.86 | 1.14; 1.16, **1.38, 7.39** |
| Late (20) | 1.03; 1.03, 1.09, 1.64 | 1.02; 1.03, 1.05, 1.15 |
| Fetches of other shares (29) | 1.90; 2.93, 4.13, 11.20 | 1.68; 2.70, 4.15, **27.25** |

The gains are much smaller than on the tuning seeds. I had chosen the changes from the worst of those, so part of their gain was regression to the mean.

Real daemons, with seeds 2001 to 2003, on cores that were at most 54% busy. Cells have the last machine of each run.

| Case | Before | Now |
|---|---|---|
| `wifi --size-mb 44`: the cell; the wired machines | 1.39, 1.35, 1.42; 1.11, 1.09, 1.10 | 1.31, 1.30, 1.32; 1.15, 1.11, 1.09 |
| `desks --node-mbit-s 14 --size-mb 48`: the desks; the others | 1.42, 1.43, 1.50; 1.22, 1.21, 1.26 | **1.82, 1.78, 1.82**; 1.23, 1.26, 1.26 |
| The most copies into a desk switch | 1.4 | **1.7 to 1.8** |

Short transfers gain little, since learning takes most of their loss. These have the testbed's scale, with bounds of 30 s, and seeds 1000 to 1002. Cells have the range of the last machine, and the earlier ones are from [zones.md](zones.md#results) and [roles-by-outcome.md](roles-by-outcome.md#results).

| Case | Before | Now |
|---|---|---|
| `flat`; `flat-sites` | 1.09 to 1.10; 1.12 to 1.14 | 1.08 to 1.10; 1.13 to 1.14 |
| `switches`; `switches-nested` | 1.25 to 1.31; 1.48 to 1.57 | 1.24 to 1.27; **1.45 to 1.75** |
| `switches-vpn`, the standard machines | 1.24 to 1.35 | **1.23 to 1.54** |
| `desks`; `desks-nested`; `desks-sharer` | 1.38 to 1.41; 1.43 to 1.46; 1.39 to 1.55 | 1.28 to **1.35**; **1.40 to 1.48**; **1.39 to 1.50** |
| The cell of `wifi` | 1.31 to 1.32 | 1.24 to 1.26 |
| `fast-10x` | 1.30 to 1.41 | **1.35 to 1.49** |
| `labels-wrong`; `homes` | 1.51 to 1.57; 1.25 to 1.26 | **1.36 to 1.58**; **1.27 to 1.30** |

With seeds 2 to 5, the VPN machines of `switches-vpn` went from 1.64 to 1.16, and the others from 1.29 to 1.35, probably because the uplinks now carry the VPN machines' full rate.
In ten `studio-60` at this scale (seeds 1000 to 1009), the median of the last machine went from 1.18 to 1.16 for the standard class, from 1.38 to 1.35 for the fast one and from 1.39 to 1.36 for desks.
The worst fast machine went from 1.67 to **2.17**.

A real group with half of its devices at `8964bde` (`flat-sites`, 8 Mbit/s, one run each on a busy host) had 1.20 / 1.25, against 1.18 / 1.23 before.

## What remains

- **The regression of real desks** came from the senders' windows, and from none of the three rules that I suspected. [A later entry](zone-repair.md) has the fix, and a model with a term for each sender and receiver. I ran the case only after the last change, which was too late.
- **The fast machine at 7.39 was not traced.** It is in one of seeds 1010 to 1045. Transfers of 500 s were not run, nor was anything at 1 Gbit/s.
- **Mild congestion makes no zone.** A switch whose members get 85% of their rate stays in a large zone, because the queues at saturated downlinks hide its latency. The largest cluster also absorbs single nodes, since its own
  outside paths all lead to congested zones. Each such move costs that switch about 10 s. A model with one term for each sender and each receiver, fitted over tens of seconds, could use the evidence of a long transfer.
- **A zone has no spare uplinks.** Its members upload all that they download, and relays have no zone in a first transfer. Four switches of six took 1.04 without zones and 1.07 with them, at the median. Members that spare their uplinks add to that:
  three beside 14 cost the 14 about 0.05. Deferring them and giving them suppliers outside gained 0.02, within the noise.
- **Slow disks** that keep up with the link still upload uncached pieces, and end at 1.2 to 1.4 after a fast sharer. The swarm does not know what is cached.
- **A fast machine beside another** waits for a trial to show its rate. In `machines-120` one needed 17 s. Deferred peers also keep one slot each, which is half of a fast uplink.
- **Wrong site labels, `homes` and two levels of switches are unchanged.** A laptop whose addresses show where it is now [visits that site](../docs/guide-admins.md#sites-and-their-links), which the studios do not model.
- **The rule for slow uplinks and the coordinator's weights remain.** The first also routes first copies and recruits relays, and the second is still what replaces an importer with a WAN limit.

## All changes together

`3bc27e3` against `ebb96e59`, alternating on one 32-core host, with seeds 3001 to 3003; the last machine over its bound. The third run of the later commit exceeded the time limit of the whole series without output.
`fast-10x` and `narrow` ran beside these cases, and both commits exceeded their limit of 100 s, which was too short.

| Case | `3bc27e3` | `ebb96e59` |
|---|---|---|
| `flat-sites` | 1.15, 1.14, 1.21 | 1.19, 1.16 |
| `limit-lan` | 1.20, 1.18, 1.21 | 1.19, 1.20 |
| `switches` | 1.26, 1.23, 1.43 | 1.38, 1.28 |

None shows a gain. In both complete pairs, `flat-sites` and `switches` are slightly worse, within the range of the earlier commit.
