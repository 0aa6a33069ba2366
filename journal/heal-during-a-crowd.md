# A partition heals during a crowd

**Problem.** P1 promises identical lists 30 s after a heal, and the target is 10 s. With 900 uneven nodes, a crowd, and 25 writes a
second during the partition, 0.1.0 was reported to need 27 and 58 s. In [`bench.heal`](../bench/README.md#heal) it needs over 60 s.

**Result.** Fewer dials took the median node from 49 to 10 s, but the 21 nodes behind a link of 1.8 Mbit/s still needed 26 to 56 s. [Precedence for
synchronization](#precedence) took those to under 10 s, and the whole group to 10 to 26 s.
[docs/performance-log.md](../docs/performance-log.md#a-heal-during-a-crowd) has the table.

## Measuring it

Equal digests are no stop condition while a crowd publishes holdings, and `status` passes over all devices for each reply. Every node
instead unseeds a marker file as its last write, and the observer asks at most 120 unconverged nodes a second for the marker's seeders.

## Roofline (computed)

The distant site lacks about 1,000 entries, or 270 kB.

| Limit | Time |
|---|---|
| One copy through its link | 1.2 s |
| One copy into the slowest node, at 0.9 Mbit/s | 2.4 s |
| A dial and a session: about 12 round trips of 0.2 s | 2.4 s; 13 s once the link's queue of 0.9 s is full |
| 500 entries at 35 µs on each of 900 nodes, with 32 cores | 0.5 s |

## Causes

| Suspect | Finding |
|---|---|
| **Dials** | The main cause. In 0.1.0 each distant node had over 600 sockets, the link dropped half of its packets, and the rest were handshakes, resets and acknowledgements. Every author resumed its relays with up to 20 dials to each site, and their delay caused further rounds. With 200 nodes, payload was 1 to 2% of the link from 3 to 10 s after the heal |
| **Pieces on the same link** | What remains. With 200 nodes the present code needs 7 to 10 s with one fetcher, and 16 to 25 s with 160. The host was also 90 to 97% busy in the second case, so the two are not separated |
| The sample's timeout | By reading: a dial and a probe through a full queue take over 4 s, so the probe closed its link before a session could start |
| Repeated reconciliation | By reading: each device that sampled across the heal pulled the whole difference, announced 256 entries, and made its neighbours run sessions, which fetched superseded holdings back |
| CPU | The host is 70 to 80% busy both when the median node needs 49 s and when it needs 10 s. A profile of the storm is flat, and led by thread wakeups. No function of the fold or of the intake is among its first 45 |
| Flood allowance, failure detector, planner | Not measured separately. 0.1.0 has none of the three, and is slower |

## What each step gained

Times are of the last node. The first step changed five mechanisms, and the third five more, among other work on the daemon. They were not
timed one by one; `sync/tests/storms.rs` checks most of them by counts of messages.

| Build | 900 nodes, partition of 45 s, three seeds | 200 nodes, with a crowd | 200 nodes, one fetcher | Connections of the distant site in 10 s, 200 nodes |
|---|---|---|---|---|
| 0.1.0 | | 25.5, 27.4, 33.6 s | | 2,361 to 2,986 |
| 1. `061bb78`: no dials for holdings in a storm, postponed sessions, pull windows, superseded IDs, no faster sampling by a whole site | Distant site over 35 s; others 16.7, 18.6, 20.6 s | | | |
| 2. `2ddcf02`: small batches verified on the driver; deadlines instead of a 50 ms tick | Distant site over 35 s; others 12.6, 12.5, 12.1 s | Over 25 s (one run) | 18.0 s (one run) | 2,592 |
| 3. `07fb847` and the resumption of sessions: no dials for resumed relays, samples wait 10 s, paced handshakes, a paced race for holders | | 25.1, 15.7, 19.8 s | 7.0, 7.9, 10.0 s | 628 to 846 |

Step 2 ran alternately with step 1. By itself it cut a daemon's CPU in the storm from 1.12% (1.11 to 1.16) of a core to 0.85% (0.84 to 0.87).
The runs with 200 nodes used 8-core VMs, did not alternate, and correspond to these options:

```sh
python3 -m bench.heal target/release/reelswarm --scale large --node-count 200 --site-count 5 --site-sizes 79 40 30 30 21 \
    --fetcher-count 160 --size-mb 19 --partition-s 62 --writes-per-s 6 --share-fraction 0.25 --crowd-lead-s 15 --seed 23
```

**A wrong guess.** Step 1 suppressed resumed relays only in a storm. A small site that is cut off sees only its own writes, so it was never in
one, and still made 1,400 connections. The simulated test had two equal sites and passed.

## Options for carrying a large difference into a site

Only the last was built.

| Option | Verdict |
|---|---|
| Standing links between a few devices of each pair of sites | Low latency in a storm, but those devices may be slow or asleep, and samples would still start sessions |
| Each session takes a random sixteenth of the ranges | Little duplication, but covering all 16 takes 54 sessions on average: 5 s even on fast links |
| Start only a fraction of the sessions | An exponential tail, which exceeds 30 s when few devices are awake |
| **Wait for a random time, and give up if that site's entries arrive** | Some session runs whenever nothing arrives. In the simulated test, 400 entries cross once and reach 40 nodes in 2.4 s |

## Costs

- In a quiet group of 250, digests are equal 3.0 to 4.0 s after a heal, against 0.8 to 1.1 s (six heals each, alternately). Files are listed as
  early as before, within 1.0 s. Holdings now wait for samples instead of resumed relays, and pins now move to other sites after a heal. Which of the two it is was not measured.
- An idle node of 900 sends 0.37 instead of 0.33 kB/s, measured seconds after the last join. With 250 nodes, and 20 s of measurement, both send 0.49 kB/s. The failure
  detector's reports are too rare for either window; computed, they add 30 B/s with 900 devices, in proportion to the group.

## Precedence

A session got one flow's share of a link that dozens of piece flows filled, and each of about 30 hops and round trips waited in full queues. A device that
has a backlog now neither offers nor claims pieces while their queues exceed 100 ms, and its coordinator dials no other site. Slow devices then remained:
their neighbours closed links whose probes waited behind the backlog, and pulls of superseded entries went to every source in turn.

| Build, with a partition of 62 s and the seeds used for tuning | Last node |
|---|---|
| These mechanisms switched off, one run | 37 s |
| With them, five runs | 10.8 to 16.4 s |

They were not timed one by one. On new seeds one node with 0.3 Mbit/s needed 21 s, and that cause is not known.

## Against `8964bde`

| Pair of runs with 900 nodes and seed 501 | Equal digests, new; old | Every write of the partition at p50, p99 and the last node: new; old |
|---|---|---|
| `470b058` | 22.7 s; 19.7 s | |
| `272cd2ab` | 21.7 s; 15.4 s | 7.7, 9.9, 16.1 s; 7.8, 10.0, 14.6 s |

The writes of the partition arrive as before, with equal traffic and 7% more processor time. Synchronization has not changed for devices that accept connections. Four further runs with `--idle-s 1` recorded when the digest of one node changed,
and in the new build each published holding.

| Build | The last node has every write | Later changes of the digest | Pins announced then | Equal digests |
|---|---|---|---|---|
| `8964bde` | 14.7 s | At 16 to 18 s and 25 to 27 s | | 19.2 s |
| `1b2c978e` | 14.2 s | At 17 to 19 s and 27 to 29 s | 43; 11 | 15.2 s |
| With [postponed moves](heal-during-a-crowd-postponed-moves.patch) | 15.0 s | At 16 to 18 s and 26 to 27 s | 22; 4 | 19.5 s |
| The same | 18.0 s | At 18 to 21 s, 24 s and 27 to 30 s | 20; 21 | 26.7 s |

**The difference of 6 s is the phase of the announcements, in both releases.** Files that were shared in an isolated site get their second site after the heal, and those pins are announced at multiples of 10 s of the wall clock. If the last node
has converged before the second such instant, the digests are equal at once. Otherwise they differ until that burst has spread, 4 to 5 s later. In the last run, fetches of the cut had also begun to end. The benchmark does not control the phase, so one pair of runs cannot
rank two builds: `8964bde` has had 15.4, 19.2 and 19.7 s, and the new builds 15.2, 21.7 and 22.7 s. These few runs do not exclude a small regression either.

I had guessed that saving nearby added those pins. It did not add the bursts, since the isolated sites of `8964bde` have them too.

**Postponing moves did not help.** With the patch, no move starts for 20 s after the notice of a backlog. That halved the first burst, but any burst costs the same time. The rest are probably searches that were running at the heal.
Skipping one instant would remove it, but a release could then be announced before its successor, and the gain is at most 5 s. The target of 10 s needs the last node instead: 99% have every write after 9.5 to 10.5 s in three of these runs.

## Not tried

- A reply of 128 entries is usable only when it is complete, which takes 10 s at a flow's share of that link. Smaller replies would suppress
  other sessions sooner.
- Four arriving entries suppress a session even if the running ones are very slow.
- Coordinators still race up to 32 devices of every other site, and only the dialer paces handshakes. Inbound dials grow with the group, which may
  be why 900 nodes do worse than 200.
