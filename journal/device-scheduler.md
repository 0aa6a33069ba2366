# One scheduler for each device

## Problem

Release 0.1.0 had a window for each file. With three other shares running, the last of 54 gigabit machines needed 1.5 times its
bound. Whole sites ran below the sharer's rate, and a few slow machines made fast ones crawl at the end.

Pairs of numbers are p50 / p99 of the ratio to the bound; with fewer than 100 fetchers, p99 is the last one. "Dozen" is 12 gigabit
fetchers in sites of 2 to 6. Figures are simulated unless they say real. The [simulator](crowd-simulator.md) was being calibrated
at the same time, so only the numbers in one row are comparable.

## Why each loss arises

With symmetric links, 54 fetchers need 98% of all uplinks, so nothing has slack.

| Observed | Cause |
|---|---|
| A device that shares or replicates another file is late | Two windows split its link evenly. Its claims also wait behind its uploads, so a full uplink slows a free downlink |
| Whole sites are 10 to 20% slow | A site of n fetchers that exports e copies runs at n / (n − 1 + e). First copies went to the nearest site, which relays each to four or five others. Half of them, in a site of six, gives 0.8 |
| Fast machines crawl at the end | A slow device kept its stripes. When its disk was behind, it answered its mesh before its imports |
| A small distant site never finishes | Probably that import windows followed the mesh's rate and overloaded the site link, and the timeouts made every fetcher import everything |

## Designs that were only reasoned about

- **Pull, with request queues at the sender.** Priorities are easy, but it needs announcements, cancellations and still the
  suggestions. A pull mesh had [lost by 0.03](crowd-scheduler.md#sender-offers-against-a-pull-mesh).
- **A delay-based rate for each peer, and no window.** It gives weighted fairness at every bottleneck. But at 3 Mbit/s a pair
  exchanges 60 pieces in a whole run, too few to converge.
- **A table of upstream sites for each stripe.** It needs agreement between coordinators. A cost that each importer reports
  needs none, so `StripeRouter` uses that.

The offers stayed. Flow control, the sharing of links and the routing were replaced.

## Results

This scheduler against that of 0.1.0 in the same simulator. Means of seeds 201 to 204, on which no constant was chosen.
The gigabit rows have 6 GB.

| Scenario | 0.1.0 | Now |
|---|---|---|
| **Working day, 54 gigabit fetchers** | 1.14 / 1.53 | **1.10 / 1.12** |
| The same on Ethernet: segments of 1,448 bytes and buffers of 20 ms, against the nominal rate | 1.24 / 1.81 | 1.16 / 1.18 |
| Working day with 60 GB, two seeds | 1.08 / 1.34 | 1.06 / 1.09 |
| The same on Ethernet | 1.24 / 1.92 | 1.15 / 1.22 |
| Idle | 1.11 / 1.31 | 1.10 / 1.12 |
| Slow machines: the others | 1.17 / 1.54 | 1.12 / 1.15 |
| Killed machines: the survivors | 1.14 / 1.42 | 1.10 / 1.12 |
| Limited pairs of sites | 1.22 / 1.41 | 1.12 / 1.26 |
| Dozen, idle | 1.28 / 1.41 | 1.11 / 1.15 |
| Dozen, working day | 1.39 / 1.80 | 1.11 / 1.15 |
| Dozen, limited pairs | 1.57 / 1.92 | 1.21 / 1.47 |
| 30 gigabit fetchers, 2 GB; one site uploads at 30 Mbit/s | 1.29 / 1.43 | 1.11 / 1.14 |
| 800 equal fetchers, 3 Mbit/s | 1.095 / 1.118 | 1.094 / 1.118 |
| 264 uneven fetchers | 1.40 / 1.78 | 1.23 / 1.75 |
| 800 uneven fetchers, 19 MB. All finish on these seeds; on seed 1, not with 0.1.0 | 1.39 / 1.74 | 1.26 / 1.70 |
| Peak hour: the crowd | 1.64 / 2.31 | 1.26 / 1.46 |
| Its cost: the median of other fetches, and of `saved` | 2.8, 2.8 | 2.6, **3.5** |
| A small fetch during a crowd | 6.1 | 4.4 |
| 16 MB, site links at half of the node rate | 1.12 / 1.53 | **1.21** / 1.30 |
| At a fifth | 1.12 / 1.70 | **1.15** / 1.53 |
| One to one, gigabit, 100 ms, 2 GB | 1.21 | 1.15 |

Slow site links lose about 2 s at the start and 2 s at the end.

On the real dozen, against the nominal rate, one run each of the seed that was used for tuning:

| Build | Idle | Working day |
|---|---|---|
| 0.1.0 | 1.29 / 1.35 | 1.46 / 1.68 |
| `ae8222e`: classes, credit, routing by lag | 1.22 / 1.58 | 1.19 / 1.42 |
| `88a878a`: queues measured with messages, CUBIC inside sites | 1.14 / 1.34 | 1.13 / 1.20 |
| `0c33c8d`: tolerance of jitter, routing by uplink queues | 1.11 / 1.14 | |

[working-day-benchmarks.md](working-day-benchmarks.md) has the other real runs.

## Each mechanism, switched off alone

Seeds 201 to 204, at commit `95821fb`.

| Switched off | Working day | Slow machines | One slow site uplink |
|---|---|---|---|
| Nothing | 1.10 / 1.12 | 1.11 / 1.15 | 1.09 / 1.15 |
| Weights of classes | 1.12 / 1.28 | | |
| Only the pause of lighter files | 1.10 / 1.17 | | |
| The credit of each peer | 1.10 / 1.12 | 1.13 / 1.16 | 1.13 / 1.15 |
| Relay costs | 1.10 / 1.14 | 1.11 / 1.18 | 1.19 / 1.23 |
| The limit on the queue of a device that sends and receives | 1.11 / 1.15 | 1.12 / 1.17 | 1.14 / 1.20 |
| Import weights | | 1.12 / 1.21 | |

## Steps while tuning

Seeds 1 to 8. Each row is one change.

| Change | Case | Before | After |
|---|---|---|---|
| Imports grow by the recent peak of the link's queue, not its current length | Dozen, factorial design | | −0.03 / −0.06 |
| The mesh's queue also yields to the link's delay | Limited pairs | 1.18 / 1.40 | 1.13 / 1.23 |
| Credit covers the round trip inside a site too | One to one, one site, 100 ms | 6.25 | 1.10 |
| A congested uplink of the sharer's site carries only suggestions | Gigabit nodes and site links | 1.29 / 1.31 | 1.11 / 1.15 |
| The sharer then prefers its own site | 10 Gbit/s nodes, gigabit site links | 1.15 / 4.18 | 1.14 / 2.44 |
| Half a further upload slot for each neighbour with a slow uplink | 264 uneven fetchers | 1.35 / 1.87 | 1.28 / 1.83 |
| At least 10 large pieces in flight, not 6 | Limited pairs | 1.17 / 1.28 | 1.15 / 1.22 |
| A mesh queue of 0.2 base windows, not 0.4 | 200 equal fetchers, 3 Mbit/s | 1.095 / 1.106 | 1.088 / 1.110 |

The last row is a trade-off: the uneven crowd had 1.30 / 1.78 at 0.5, and 1.34 / 2.12 at 0.25, before the further slots.

## Failures and wrong guesses

- **The first version was worse than 0.1.0** on the idle dozen: 1.26 / 1.38 against 1.09 / 1.24. Imports built a queue of 90 ms at a
  downlink. The acknowledgements of that device's uploads waited in it, and BBR's window, which follows the minimum round trip,
  then allowed a sixth of the link. Hence the limit on the queue of a device that both sends and receives, and CUBIC inside a site.
- **Judging devices by their rate is unstable.** A fast device that a slow neighbour starves looks slow, and loses its stripes to that
  neighbour (2.2). A device now lowers its weight only while its own downlink or disk has a queue.
- **Thresholds in pieces do not scale.** One piece is 2 ms at a gigabit, less than a real host's jitter. On real machines, all stripes of
  a two-device site moved to one device and back, and the idle dozen's last machine had 1.58 (commit `ae8222e`). The simulator
  had no jitter. That this threshold was the cause is inferred from the traces.
- **The delay of pieces is not the delay of the link.** It includes slow start and the neighbours' queues. Messages measure the link.
- **Routing by lag alone overshoots.** A distant site starts 2 s late and can never catch up, so on real machines a near site of two
  got 40% of the first copies. The queue of the importer's uplink now counts too. In the simulator that was neutral.
- **Acknowledging each large piece**, because lanes buffer megabytes, cost 0.02 to 0.03: a slot then takes two round trips.
- **Up to 96 neighbours for very fast uplinks** (commit `f99a0b8`) gave 1.29 / 1.81 against 1.25 / 1.81 on the uneven crowd.
- **Filling a free downlink from other sites** when a small site's mesh is slow (commit `6e03996`) took the dozen with two weak uplinks
  from 1.41 to 1.34. But with 35 GB on Ethernet it raised 1.18 / 1.26 to 1.24 / 1.39, so it was removed.
- **Tuning on 6 GB hid the main job.** Files above 34 GB have pieces of 512 KiB, and a limit counted in pieces allowed 63 ms of queue.
  Halving the window too was a wrong guess: 60 GB had 1.09 / 1.13 with 5 pieces, and 1.06 / 1.09 with 10. The dozen's last machine may prefer 5.
- **More slots or larger download windows for laptops** moved at most 0.08 from p99, and added 0.02 to 0.04 to p50.
- **Reserving the site link whenever an importer is backlogged** cost the dozen's last machine 0.03. It now needs measured congestion.
- **No second-hand exports from a lagging device with a full uplink** gained nothing with weak uplinks, and cost the idle dozen 0.04.
- A faster rate estimate, a larger download window and a second rule for moving slots lost or changed nothing.

## Limits

- **It is not smaller.** The aim was half of 86 constants and 39 special rules. There are 104 constants, and about 45 rules by a
  count that may be stricter. The rules for probing frozen peers, late peers, export pauses and the `Exporting` message are gone;
  classes, deadlines and the measurements of queues are new.
- **60 GB on simulated Ethernet misses the target**, with 1.22 times the nominal bound. No real run has had such pieces or such segments at a gigabit.
- Laptops set the p99 of uneven crowds. They get about half the rate, probably because their claims wait in their uplinks. Very fast
  devices upload only 2 to 5 copies, where the bound assumes 10.
- A small fetch at 6 Mbit/s spends 1.6 s on round trips through the crowd's queues before its first piece.
- With a segment of 1,448 bytes, a distant site loses up to 8 s at the start, while each of 12 lanes to each peer goes through slow
  start. Sending on the most recently used lane is the next idea.
- On real machines, a few pairs inside a site stayed near 400 Mbit/s on idle links. The cause was not found.

## Each rule switched off, with relays available

Simulated p50 / p99, as means of three to eight tuning seeds. Each row names the scenario in which the rule matters most, of 17.

| Rule | Scenario | With | Without | Verdict |
|---|---|---|---|---|
| Short queues on a duplex link | `dozen-working-day` | 1.115 / 1.150 | 1.180 / 1.264 | Kept |
| Import weights | `slow-machines` | 1.119 / 1.149 | 1.112 / 1.845 | Kept |
| A small window on a slow uplink | `uneven-264` | 1.151 / 1.446 | 1.120 / 1.772 | Kept |
| Further slots for slow neighbours | `uneven-264` | 1.151 / 1.446 | 1.201 / 1.532 | Kept |
| A congested site link carries only suggestions | `dozen-slow-machines` | 1.099 / 1.133 | 1.096 / 1.172 | Kept |
| A source prefers its own site then | Site links of 1.2 Mbit/s, with six other rules off | 1.217 / 1.571 | 1.220 / 1.915 | Kept |
| Importers dial no other holder beside the sharer | Site links of 3 Mbit/s, likewise | 1.248 / 1.473 | 1.291 / 1.473 | Kept |
| Exports take at most a fifth of the mesh window | `small-uniform`, likewise | 1.105 / 1.139 | 1.106 / 1.160 | Kept |
| All relay costs | Site links of 1.2 Mbit/s, likewise | 1.219 / 1.729 | 1.220 / 1.915 | Only the lag is kept |
| A backlogged importer suggests its pieces | Site links of 3 Mbit/s | 1.243 / 1.289 | 1.290 / 1.338 | Kept |
| Slow importers get fewer suggestions | `dozen-limited-pairs` | 1.225 / 1.531 | 1.271 / 1.583 | Kept |
| Slots rotate | `small-slow` | 1.123 / 1.154 | 1.117 / 1.186 | Kept |
| The download window is at least the upload window | `working-day` | 1.100 / 1.134 | 1.109 / 1.155 | Kept |
| Slow fetchers have a lower priority | `uneven-264` | 1.151 / 1.446 | 1.162 / 1.392 | Kept, for the median |
| The relay costs of congestion and of a backlog | Site links of 1.2 Mbit/s | 1.193 / 1.494 | 1.182 / 1.495 | **Deleted** |
| A fair share of claims, and a shorter timeout for the last ones | `small-uniform` | 1.105 / 1.128 | 1.107 / 1.133 | **Deleted** |

I expected relays to make most of these unnecessary. They do not, because small sites and groups without idle devices get no relays. Deleting seven rules
that each seemed useless on gigabit links took the p99 behind slow site links from 1.46 to 1.92.
