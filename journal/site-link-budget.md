# One budget for each site link

## Problem

Weights and pauses compared only the files of one device. Behind a site link of half a machine's rate, a cut of priority 10 took 3.3 to 4.5 times its
bound beside four single fetches of priority 0, and 1.9 to 3.9 beside four second copies. Alone it took 1.16. Nothing could cap a site's link either.

One device of each site now allocates its link, as [the protocol](../docs/protocol.md#the-budget-of-a-sites-link) describes. The hard part was not the
division. It was to know whether the site's link is the bottleneck at all.

## Cases

Two sites, 20 ms apart, with ten fetchers of the cut and 72 MB unless stated. A cell has the cut's last fetcher over its bound, then the last of the other
files over theirs, which is all bytes on the link, or one file on a node's link if that takes longer. The first seven cases should give the link to the cut.
In the last three it is wide, and nothing should change.

| Case | Site link | Other files |
|---|---|---|
| Fetches, copies | 30 Mbit/s with a queue of 52 ms; nodes have 60 | Four, fetched with priority 0 or only shared |
| Deep, shallow | A queue of 210 or 5 ms | Four fetches |
| Twice | 40 Mbit/s; nodes have 20 | Six fetches |
| Late cut, late others | As the first | They start 10 s before the cut, or 8 s after it |
| Wide, wide and late | 400 Mbit/s; nodes have 20 | Four fetches, from the start or 8 s later |
| Members | 4 Gbit/s; nodes have 200, and the cut 600 MB | Two second copies from members of the crowd, 8 s later |

## The two designs

Simulated, means of seeds 201 to 203, on which nothing was tuned. The first design needs no message: every sender of a class up to priority 0 paces
itself for a delay of 10 ms, with the controller of the [home uplink](home-uplink.md). It got one attempt and no tuning.

| Case | `8964bde` | Delay targets by class | **Allocator** |
|---|---|---|---|
| Fetches | 3.87 / 1.05 | 1.35 / 1.19 | 1.15 / 1.06 |
| Copies | 4.51 / 1.05 | 1.35 / 1.22 | 1.21 / 1.08 |
| Deep | 2.12 / 1.01 | 1.20 / 2.24 | 1.15 / 1.05 |
| Shallow | 2.72 / 1.05 | 1.33 / 1.08 | 1.26 / 1.08 |
| Twice | 2.17 / 1.06 | 1.10 / 1.52 | 1.08 / 1.13 |
| Late cut | 4.17 / 1.04 | **1.22** / 1.34 | 1.53 / 1.09 |
| Late others | 3.55 / 1.04 | 1.14 / 1.27 | 1.14 / 1.07 |
| Wide | 1.07 / 1.02 | 1.06 / 2.54 | 1.06 / 1.18 |
| Wide and late | 1.06 / 1.02 | 1.06 / 2.55 | 1.07 / 1.07 |
| Members | 1.13 / 2.07 | 1.13 / 2.09 | 1.13 / 2.09 |

Delay targets protect the cut nearly as well, and better when it starts late, since the queue is already short. But a sender cannot know that its class is the
highest on the link, so every ordinary fetch pays for a cut that may not exist. They also order only two classes, and cannot enforce a limit.

Real daemons in namespaces, one run of each on a shared host, with seeds that were drawn at random. A cell has the cut's last fetcher.

| Other files; queue of the link | `8964bde` | First version | With the changes below |
|---|---|---|---|
| Fetches; 192 KiB | 4.52 | 1.33 | Not run |
| Copies; 192 KiB | 1.85 to 3.92, in three earlier runs | 1.33 | 1.23 |
| Copies; 24 KiB | | 1.31 | 1.19 |
| Copies; 768 KiB | | | 1.22 |

## Finding the bottleneck

Each row is one version of the allocator, on tuning seeds. The simulator's queues were corrected between the rows marked 1 and 2, so compare only within a mark.

| | Rule for the lower classes | Fetches | Twice, shallow | Wide | Members |
|---|---|---|---|---|---|
| 1 | Halve while three quarters of all devices see delay, else grow by a quarter | 1.39 / 1.30 | 1.09 / 1.25 | 1.08 / **2.21** | |
| 1 | No delay: the peak total minus the peak of the highest class, with probes | 1.48 / 1.32 | 1.10 / 1.28 | 1.09 / 1.59 | |
| 1 | That, only while the lower classes see delay themselves | 1.69 / 1.16 | **1.70** / 1.11 | 1.08 / 1.03 | |
| 2 | None | 3.04 / 1.17 | 2.32 / 1.08 | 1.07 / 1.02 | 1.15 / 1.89 |
| 2 | Halve while the lower classes see delay | 1.44 / 1.34 | 1.31 / 1.19 | 1.07 / 1.68 | 1.08 / **3.13** |
| 2 | The peaks, for 10 s after such delay | 1.47 / 1.34 | 1.27 / 1.15 | 1.07 / 1.06 | 1.14 / 1.90 |
| 2 | An experiment: yield, then take the earlier total minus the highest class. With smaller windows and the rule for late claims | 1.23 / 1.09 | 1.14 / 1.22 | 1.11 / 2.02 | 1.14 / 2.64 |

- **Every transfer sees delay.** The first guess was that delay common to most devices means a full site link. But each transfer fills some link, and the pieces
  of a sharer waited 1.5 s at its own uplink of 20 Mbit/s.
- **Peaks are noise.** At the sender, claims arrive in bursts: a link of 30 Mbit/s showed a peak of 44. Averages of three rounds at the moment of congestion replaced them.
- **Throughput alone is slow.** Without the delay as a trigger, the lower classes on a wide gigabit link had a third of their rate after 10 s.
- **A throttled flow measures nothing.** At 1/256 of the link it gets a piece every 6 s, so an old verdict stays. Treating silence as "no delay" raised Deep from 1.14 to 1.34.

The experiment won, and these changes each removed one of its costs:

| Change | Case | Before | After |
|---|---|---|---|
| The rate of the highest class is learned while it is alone, so later flows need no experiment | Generated flat studios, median of the other shares' `saved`, three seeds. Without a budget: 1.1, 1.8, 2.2 | 1.3, 2.4, 3.2 | 1.1, 1.8, 2.9 |
| That rate outlasts an experiment, in which the others' pieces still fill the link | Late others | 1.44 | 1.17 |
| The lower classes yield only what the highest could use by tripling | A crowd beside one urgent fetch that can use 4% of the link | 1.29, 1.61 | 1.03, 1.03 |
| Congestion starts at a third of the devices, not over half, which saves a round | Fetches; shallow | 1.25; 1.26 | 1.19; 1.20 |

## Late claims

A claim whose lane waited for a retransmission was released after three times the mean latency. But its peer then got no claim until the late piece arrived, and
the sharer was often the only source. That, and not the timeout, is how one piece could hold a fetch.

| Rule | Fetches; copies | `dozen-limited-pairs`, last |
|---|---|---|
| None | 1.37; 1.44 | 1.27 |
| A claim is late once it is overtaken and its peer is idle; every remote peer may have two claims | 1.39; 1.24 | 1.33 |
| **Only a remote source may** | | 1.26 |

Ignoring all overtaken claims, so that a stuck lane never slows its peer, added load: real daemons went from 1.21 to 1.31 and from 1.33 to 1.78, in one run each.

## What failed

- **Smaller import windows.** Eight importers keep 80 to 250 pieces in flight on a link that holds four, and the real sharer's interface sends 1.4 to 1.6 copies. Shrinking the
  window with the latency gave 1.05 instead of 1.07 for the cut alone, but cannot tell congestion from random loss. It cost `ethernet-lossy` 0.07, and one variant left fetches on a lossy path unfinished.
  So the number of lanes falls only for the classes that are paced.
- **Tuning against the simulator's losses.** It let large batches pass a full queue and dropped small ones for ever, which gave the cut alone 1.6 where real daemons had 1.16.
  Several window rules were tried against that artefact before a trace showed it.
- **More weight for second copies** (a quarter, or 1 beside single fetches) did not shorten their time to `saved` in `peak-hour`.

## Cost elsewhere

`bench.simulate`, means of seeds 201 to 203, `8964bde` and then the present swarm with its other changes. Eleven scenarios have a p50 within 0.025 of before, apart from
`ethernet-single-lossy`, which the [home uplink](home-uplink.md) explains. The last fetcher of `dozen-working-day` went from 1.15 to 1.18.
In `peak-hour`, whose site links are full and whose files all have priority 0, second copies now yield: their `saved` went from 3.4 to 4.3 at the median and from 10 to 17 at p95,
and the crowd gained nothing.

## Limits of devices

`wan_rate_limit` delayed a piece after it had arrived, and each source sent six at once: 2.1 times the limit over 5 s. The same pacers now delay the claims, and
`tests/scenarios/sites` requires 1.1. The transport's limiter stays for uploads, and for peers that send unasked.

## Site entries

- A change is never compacted, because earlier releases keep unknown kinds and the sets must match. Each network has its own owner, so two admins who add networks at once lose nothing.
- A command that changes nothing on its device is signed too. It was skipped at first, and then lost to an earlier change from across a partition.
- A site has one limit, which each command replaces. A base limit beside a scheduled one was rejected, because it is unclear which of them `unlimited` ends.
- The time zones are built in, so a container without them agrees with the other devices. A zone that a device does not know counts as always active.
- `join` asks the inviter for its site before it redeems the token, so a failure leaves the token usable.
- Networks are separate from the published site of a device, so a visiting laptop can later route by them without writing an entry.

## Short transfers of a higher class

A trace of the allocator showed two faults, which hid each other.

- **A pause outlasted its cause.** A device without flows sent no report, so its last one stayed for 3 s. A device now reports at once when its highest class ends.
- **A starved transfer could not grow.** The others yielded three times its rate, which was nearly nothing, and had up to 5 s of the link in flight. The experiment then concluded that the link was wide.
  They now yield at least half, and the experiment lasts until those pieces have arrived.

So `narrow-urgent` had two outcomes: the crowd lost 40%, or priority had no effect. Simulated at the scale of real runs, seeds 1 to 4; cells have the cut's last fetcher, and for `narrow-urgent` the median small fetch.

| Change | `narrow-urgent` | `wide-urgent` | `narrow-late` |
|---|---|---|---|
| None | 0.98 to 1.40; 2.7 to 32 | 1.36 to 1.61 | 1.38 to 2.30 |
| Only the report | | 1.20 to 1.23 | |
| Only yielding half | 1.21 to 1.37; 3.3 to 6.6 | | 1.47 to 1.60 |
| Both | 0.99 to 1.09; 6.6 to 22 | | 1.43 to 1.89 |
| **And waiting for the pieces in flight** | 1.08 to 1.17; 5.7 to 6.3 | 1.18 to 1.28 | 1.36 to 1.61 |
| The same, yielding everything | 1.17 to 1.19; 5.5 to 5.8 | | 1.28 to 1.47 |
| Seeds 1000 to 1004, before | 0.96 to 1.46; 2.3 to 29 | 1.41 to 1.51 | 1.39 to 1.92 |
| Seeds 1000 to 1004, after | 1.08 to 1.12; 5.5 to 8.2 | 1.18 to 1.21 | 1.42 to 1.57 |

Real daemons ran only on saturated cores, so they neither confirm nor refute this. In one run each, the cut of `wide-urgent` had 2.35 before and 2.26 after.
That of `narrow-urgent` had 0.99 and 1.20, while the median small fetch went from 37 to 4.3.

### Two further attempts

Neither is in use: each gains little, and neither has run on real daemons, which [contradicted the simulator](unreachable-devices.md#the-limit-and-reaching-it) on a similar change of the windows.
[The patch](site-link-budget-short-queues.patch) has both, with the first behind the switches of its experiment. Simulated at the scale of real runs, means of seeds 1 to 4.

| Change | `narrow` | `narrow-late` | `narrow-urgent`: the cut; the median and the last small fetch | `wide-urgent` |
|---|---|---|---|---|
| None | 1.22 | 1.50 | 1.10; 6.1, 12.4 | 1.23 |
| The least import window shrinks to a tenth as the messages' delay beyond the device's own link reaches 20 ms | 1.18 | 1.35 | 1.10; 5.3, 7.2 | 1.33 |
| That, and the lower classes yield 80% instead of half | 1.19 | 1.33 | 1.17; 4.7, 8.2 | 1.35 |
| No experiment while a new class adds to the settled total of the others. Seeds 1 to 8 for `wide-urgent`, which had 1.22 | Unchanged | Unchanged | Unchanged | 1.17 |

The trace of `narrow-late` shows four fetches with 3.5 s of the link in flight, which the allocator cannot take back. The cut of `narrow-urgent` has 1.10 where it has 1.05 alone, so the small fetches cost it 5% beyond their own bytes.
Without "settled", the last rule took the ramp of flows that start together for room, and `narrow` rose to 1.43.

## Second copies in the peak hour

`peak-hour`, medians of seeds 1 to 4, with the simulator's earlier choice of replicas, which puts each in another site. The last column is `narrow-replicas` with a cut of priority 0.

| Weight of all second copies beside an ordinary fetch | `saved`, p50 and p95 | The crowd's p50 | A cut on a narrow link |
|---|---|---|---|
| **A sixteenth** | 5.0, 17.6 | 1.49 | 1.16, 1.18 |
| A quarter | 4.9, 17.4 | 1.46 | 1.27, 1.29 |
| 1 | 4.4, 11.2 | 1.49 | 1.32, 1.55 |
| No budget | 4.1, 10.6 | 1.48 | |

The weight stayed. A share is now saved on a near device, so its second copy no longer crosses the site's link, while a higher weight would slow every cut that has no priority. The simulator has not confirmed the former.

## A lying allocator

An allocator that granted nothing stopped a limited site. Each device now also reports to two witnesses, whose grants apply once both have been far above the allocator's for 9 s. In the in-memory test, a fetch of 30 s
ends within 45 s whichever device lies. It triples the reports.

| Alternative | Why not |
|---|---|
| Another allocator each minute | It needs agreeing clocks. A device with a wrong one would get the whole limit for itself |
| The higher grant of two | One liar of two could then lift the limit |
| The median of three at every report | It would mix three experiments in normal operation |

A false report was left. It takes what a real fetch of the highest priority would take, which any member may start. A cap on one device's part would halve the rate of every honest urgent fetch. Only the other site could confirm a flow.

## What remains

- A cut that starts on a busy link still loses about 10 s, and small urgent fetches take six times their bound. Both wait for the others' pieces in flight, which the import windows allow to be many seconds of the link.
- On a wide link, a series of urgent fetches still costs a crowd about a tenth, since each starts an experiment.
- A second copy on a member of the crowd gets a sixteenth of its downlink, and took 9 times its bound on separate machines, as before. That needs another choice of replica.
- One false `Playback` flow slowed a limited site four times. A false allocator can lift a limit, and a site of two devices has no witnesses.
- [Playback](playback.md#the-cause-of-the-stalls) has its own entry. Two earlier attempts on real daemons were too noisy to rank: a slot for each viewer at every sender, and one class for all flows of a file. Both are now in use.
- Windows were not changed to cover a pause of the process.
