# The cost of one event in the swarm

## Problem

Each event of an exchange scanned all its peers five times: for interests, claims, offers, slots and pending updates. An event usually changes one peer of 20 to 60.
Those scans were a third of the simulator's profile, and the daemon runs the same code. A generated studio of 2,000 machines took 330 µs for each delivered piece, and 60 GB
has 100 million of them.

## Design

`PeerTable` records every mutable access to a peer in a bit mask. It keeps the totals that an event needs, and updates them only for those peers, or when a slot times out.
`InterestPolicy` holds every input of the interests except the peer, so all peers are visited only when one of them changes.

| Option | Outcome |
|---|---|
| Counters that each change of a peer updates | Not built. Dozens of places change a peer, and one that forgets gives a silent stall |
| **A table that records mutable access** | No caller invalidates anything. The reports of three plans were identical to the byte |

Storing a piece still visits every peer, and so does choosing the rarest piece.

## Gains

CPU seconds of the simulator on a host with up to five runnable threads for each core, so differences under 10% mean little. One run each, unless stated.

| Change | `flat`, 12 s | `studio-150`, 70 s | `studio-2000`, the first 8 s of the cut |
|---|---|---|---|
| None | 20.1; three later runs 25.3 to 29.0 | 81.0 | 210 |
| The table | 15.8; alternating with those, 21.3 to 29.1 | 70.7 | 158 |
| And huge pages for `malloc`, which the runner now requests | | | 121 |

A hash map for the links, and lists of other peers that are built only for an offer with a candidate, were not timed alone. Their code had 4 and 3% of the profile.
The daemon's CPU time was not measured.

The first guess was that the scans were the simulator's limit. They were a quarter. The rest is about 50 events for each piece, each of which misses the cache at several
pointers: 6 batches with their acknowledgements and hops, and 10 messages. A flat crowd has 2 messages for each piece. Behind congested switches two of three offers are declined.

Skipping the search for the rarest piece when the answer is `Busy` would remove up to 12% more. It changes only the random numbers, but with those the test of a fetcher that overstates its rate
took 111 s instead of under 90. That is a weakness of the importers' judgement which the test's seeds happen to miss, so the change was left out.

## A studio of 2,000 machines

`studio-2000` with seed 1000 and **6 GB**, with the swarm of `481ce00`, before senders were chosen by their outcome. The sharer is a standard machine, the fast class has 2.5 Gbit/s, and one site has a narrow link.
One copy at 1 Gbit/s takes 50.2 s, and the sharer had sent one after 53.1 s. The run took 83 core-minutes, and an hour on that host.

| Class | Fetchers | Median bound, s | p50, p90, last in s | p50, last over the own bound | What the fetches named as their bottleneck, % of their time |
|---|---|---|---|---|---|
| Standard | 412 | 50 | 59, 66, 104 | 1.17, 2.07 | Sources 69, switch uplink 20, own link 10 |
| Fast | 50 | 50 | 55, 151, 151 | 1.09, 1.30 | Sources 64, switch uplink 30, site link 5 |
| Desk switch | 54 | 50 | 74, 151, 151 | 1.38, 1.85 | Sources 57, switch uplink 37, own link 6 |
| Slow disk | 46 | 70 | 79, 151, 151 | 1.15, 1.56 | Sources 35, disk 33, switch uplink 30 |
| Wi-Fi | 49 | 85 | 106, 166, 174 | 1.21, 1.69 | Sources 56, switch uplink 22, own link 21 |
| Narrow site | 76 | 116 | 151, 151, 151 | 1.30, 1.30 | Switch uplink 70, sources 28 |
| Sleepers | 45 | 50 | 57, 64, 89 | 1.14, 1.77 | Sources 67, switch uplink 17, own link 15 |
| Late | 24 | 50 | 55, 65, 83 | 1.08, 1.65 | Sources 87, own link 10 |
| VPN | 38 | 103 | 364, 798, 798 | 3.60, 9.38 | Sources 55, own link 26, switch uplink 18 |

Those at 151 s are in the narrow site. The other shares took 2.9 times their bound at the median, and 11 times to be `saved`.

**The tail follows the switch uplinks.** Those of 2, 3 and 4 node rates carried 2.6, 3.1 and 4.1 copies at the median, so they were full, and up to 3.9, 5.8 and 6.7. The worst needed 80 to 94 s for that.
In the two sites with 22 or 23 switches of about 15 ports and shallow queues, the last standard machines took 84 and 104 s. In the site with 16 switches of 23 ports they took 59 s. The machines of those two sites named their
sources for 90% of the time, and not their switch, so their zones were probably not learned. That was not traced.

## What remains

- **60 GB has not run.** It needs about seven core-hours at that rate, on seven threads. Two later runs on the same host, one of them with 60 GB, each advanced by under 20 simulated seconds of the cut in 20 minutes, and were stopped.
  Seed 1006 is the first with a sharer and a fast class at 10 Gbit/s and no narrow site. With `--details`, the report so far can be read while it runs.
- Fewer declined offers would speed up the simulator and the daemon alike. After that, the simulator needs threads inside a site, or a model of LAN flows without an event for each batch.
