# Zones below the site

## Problem

At `8964bde` a fetcher's neighbours were a uniform sample of its site. Behind access switches, nearly every piece therefore crossed two uplinks, and each uplink carried 7 to 10 copies
where one is enough. Six switches of 16 with uplinks of three node rates took 2.9 to 3.6 times the bound, and desk switches 4.4 to 4.9. Nobody will configure 2,000 ports.

Pairs are p50 / last over the bound. Unless a row says otherwise, they come from `bench.studio.simulate` at the testbed's scale (20 Mbit/s, 72 MB, a bound of 30 s). Seeds below 100 were used for tuning.
Runs of one variant differ by about 0.05, so smaller differences below are no evidence. [roles-by-outcome.md](roles-by-outcome.md) covers rates.

## Designs

| Option | Judgement |
|---|---|
| A site label for each switch | 1.11 / 1.17, and the reference for all others. It needs configuration, and eight importers for each label reach the limit of 128 peers |
| Prefer fast neighbours, without clusters | An earlier prototype with an oracle left 2 to 3 copies, since no fetcher knows what its whole zone has claimed. Too many for a desk switch |
| One chain through all machines in the order of the network | Only reasoned about. It crosses each uplink once, but 81 hops of 2 to 3 piece times are 15 to 20% of a small file, and one sleeping laptop stops everything behind it |
| Label propagation between neighbours | Only reasoned about. One lucky path floods a label into another switch, and no device has enough paths to undo that |
| A fast class as a zone of its own | Rejected on paper. A zone restricts what a receiver accepts, but slow machines should take whatever fast ones can spare. So rates became priorities, and zones restrictions |
| A tree of zones | Not built. With flat zones and several suppliers for each importer, two levels of switches gave 1.16 to 1.23 / 1.22 to 1.26 at 50 Mbit/s with 150 MB. The held-out results are worse |
| **The coordinator clusters reported latencies into flat zones, and each zone imports each stripe once** | Below |

## The clustering

The signal is the mean time from a claim to its piece. It survives short queues, because a lost packet delays the piece. It exists only while an uplink is congested, so the zones are the persistent state,
and each round may split, merge, join or leave them on the evidence of the last few seconds.

A slow machine makes all its paths slow, and a fast one makes them all fast. A cluster therefore becomes a zone only if its outside paths are slower than **both** ends manage on their inside paths.
Without that test, the wired machines beside 30% of laptops would form a zone, and leave the laptops to supply each other.

A round takes 7 to 36 ms for 330 nodes and 22 to 154 ms for 1,000, on an overloaded host and with up to 70 paths for each node, more than a crowd has. Rounds are at least 2 ms apart for each node.

## Steps

The simulator's queue model was corrected after the fifth row. The first three rows have one seed, and the next two have two to four.

| Change | `switches` | `desks`, the desk machines |
|---|---|---|
| First version | 1.53 / 1.57 | 2.16 / 2.50 |
| Existing neighbours lose their probe credit at a move; reports after 8 pieces instead of 24; only nodes that are slow against the site probe | 1.35 / 1.43 | 1.76 / 2.07 |
| Apply zones in the first round that shows them, not the second | 1.21 to 1.30 / 1.31 | 1.56 to 1.61 / 2.01 |
| Claims across zones get their own timeout, and a window of twice the importer's share | 1.38 to 1.44 / 1.42 to 1.52 | 1.34 to 1.44 / 1.42 to 1.63 |
| An importer whose stripe is behind gets the whole window; nodes with slow inside paths are released and merged again; a contrast in one direction suffices; small zones get few of the site's stripes | 1.18 to 1.27 / 1.24 to 1.36 | 1.36 to 1.49 / 1.43 to 1.69 |
| Rounds and reports twice a second | 1.24 / 1.26, from 1.23 / 1.26 (means of six seeds) | |
| With that, two clusters merge on two paths instead of four | 1.19 / 1.23 | |
| Small zones are supplied by arbitrary members of the large ones | | 1.29 to 1.32 / 1.35 to 1.38 |

## What failed, and wrong guesses

- **I blamed the clustering for a slow start, but the zones were right after 3 s.** Every old neighbour still had its free probe pieces, which kept the uplinks full for another 6 s.
- **The geometric mean hid the signal.** Behind a short queue, a piece that loses no packet is fast, and the fast pieces arrive first. The arithmetic mean, with the age of the oldest open claim, does not.
  Dropping each fetcher's first pieces, from before the congestion, gained nothing. Nor did serving probes first (1.30 / 1.32 against 1.21 / 1.31).
- **Laptops formed false zones of two to four** in `uneven-264`, whose p99 went from 1.41 to 1.80. Two slow machines had had one quiet moment, and the best of thousands of pairs always looks good.
  Counting the error of the inside paths twice, and requiring them to be about as fast as the site's median, removed those zones.
- **Idle relays joined wrong zones**, since they are fast on any path that is only slightly congested. Each cost up to 0.45 copies. They now join only at a contrast of 8 times, and are otherwise unused.
- **Right zones merged.** Three uncongested switches beside one congested desk look exactly like one switch. The merge brought the congestion back, and a split followed. A zone that is 6 s old now merges only if its members are starved.
- **A directed graph of importers** was meant to stop desks from exporting. It helped the crowd of a sharer at a desk (1.31 to 1.18), but left each desk importer one supplier with one slot: 1.47 to 1.56 instead of 1.21 to 1.27 (50 Mbit/s, 150 MB).
  More slots and more credit for importers brought that only to 1.38, and cost the other machines 0.02 to 0.06. Delaying the offers to suppliers changed nothing.
- **Desks that only receive are not free.** The other machines then upload for them, and went from 1.05 to 1.09. It was kept because a later transfer has none of the accidental paths between desks on which the earlier figure rested.

## Results

Seeds 1000 to 1002 were not used for tuning. Cells have the range of the last machine; `8964bde` has seed 1000.

| Simulated | `8964bde` | Now | Copies into each uplink |
|---|---|---|---|
| `flat`; `flat-sites`; `flat-idle` | 1.08; 1.13; 1.12 | 1.09 to 1.10; 1.12 to 1.14; 1.10 to 1.11 | |
| `switches` | 3.64 | 1.25 to 1.31 | 1.5 to 2.9, from 7 to 10 |
| `switches-deep`; `switches-3x40` | 3.66; 1.60 | 1.22 to 1.31; 1.17 to 1.21 | 1.4 to 2.8; 1.9 to 3.7 |
| `switches-nested` | 2.79 | **1.48 to 1.57** | 2.0 to 3.3 |
| `switches-opposite`; `switches-vpn` | 3.04; 3.31 | 1.32 to 1.38; 1.24 to 1.35 | 1.1 to 1.7; 1.4 to 2.0 |
| `desks`; `desks-nested`; `desks-sharer` | 4.94; 4.27; 5.72 | **1.38 to 1.41; 1.43 to 1.46; 1.39 to 1.55** | 1.1 to 1.4 at the desks |
| `labels-wrong`, the travellers | 1.69 | **1.51 to 1.57** | 2.1 to 2.3 into each site |
| `switches` at 1 Gbit/s with 4 GB, seed 1000 | 3.43 / 3.66 | 1.04 / 1.09 | 1.1 to 1.3 |
| `desks`, the same | | 1.29 / **1.36** | 1.1 to 1.2 |
| `switches-8x48`, 325 fetchers at 100 Mbit/s with 200 MB, seed 1000 | | 1.12 / 1.14 | 2.2 to 3.5 |

Real daemons, at `b916a02`: six switches of 16 with queues of 3 ms, 16 Mbit/s and 72 MB, on 12 cores that were 54 to 65% busy. Every output matched its source. `8964bde` has 3.3 / 3.3 at 20 Mbit/s.

| Seed | First transfer | Second, with another sharer and crowd |
|---|---|---|
| 1001 | 1.26 / 1.28 | 1.25 / 1.26 |
| 1002 | 1.32 / 1.36 | 1.14 / 1.19 |

Ten generated studios (`studio-60`, seeds 1000 to 1009) combine zones, rates and the budget of site links. Cells have the last machine of the class: the median over the studios, and the worst.

| Class | `8964bde` | Now |
|---|---|---|
| Standard | 1.93, 2.63 | 1.16, 1.40 |
| Fast | 3.20, 18.07 | 1.33, 1.67 |
| Desk | 2.24, 3.66 | 1.38, 1.62 |
| Slow disk | 1.46, 2.62 | 1.26, 1.39 |
| Wi-Fi | 1.32, 1.40 | 1.23, 1.40 |
| Sleeping; late | 1.33, 1.83; 1.42, 1.55 | 1.10, 1.16; 1.03, 1.11 |
| Behind a narrow site link | 1.16, 1.34 | **1.21, 1.39** |
| VPN | 1.18, 1.79 | **1.29**, 1.76 |

### Alternating runs

Zones, rate classes and the budget together: `bench.studio.run` on 32 cores, with the five cases side by side. Cells are p50 / last. No output differed.

| Case | Build | Seed 2001 | 2002 | 2003 |
|---|---|---|---|---|
| `switches` | `8964bde` | 3.05 / 3.22 | 3.10 / 3.39 | 2.95 / 3.34 |
| | `7511c10` | 1.33 / 1.37 | 1.20 / 1.22 | 1.56 / 1.60 |
| `fast-10x`, the fast machines | `8964bde` | 10.32 / 10.46 | 9.28 / 10.48 | 10.21 / 10.34 |
| | `7511c10` | 1.26 / 1.59 | 1.28 / 1.40 | 3.00 / 3.13 |
| The others | `8964bde` | 1.07 / 1.11 | 1.07 / 1.12 | 1.07 / 1.11 |
| | `7511c10` | 1.06 / 1.09 | 1.06 / 1.09 | 1.07 / 1.09 |
| `narrow` | `8964bde` | 3.61 / 3.86 | 4.96 / 5.11 | 4.68 / 5.46 |
| | `7511c10` | 1.23 / 1.23 | 1.18 / 1.19 | 1.36 / 1.36 |
| `limit-lan` | `8964bde` | 3.45 / 3.51 | 2.92 / 3.23 | 3.42 / 3.44 |
| | `7511c10` | 1.20 / 1.20, and not `saved` after 160 s | 1.16 / 1.17 | 1.21 / 1.25 |
| `flat-sites`, on cores that were 78 to 90% busy | `8964bde` | 1.14 / 1.15 | 1.17 / 1.18 | 1.15 / 1.16 |
| | `7511c10` | 1.13 / 1.13 | 1.16 / 1.17 | 1.27 / 1.32 |

In the last run of `7511c10`, the cores waited 998 s for the host; in that of `8964bde` 107 s, and otherwise at most 18 s. The unsaved cut probably had a limited machine as its replica, but no log was kept.
With half of the machines behind firewalls, two seeds on a busy host ended at 1.5 to 2.7 (three runs), against 1.8 and 2.6: roles still ignore who accepts connections.

## What remains

[Long transfers](outcome-in-long-transfers.md) and [the repair of zones](zone-repair.md) have later results, and further errors of the clustering.

- **Learning costs 3 to 6 s,** which is why short first transfers miss. Real daemons need more rounds than the simulator.
- **Copies stay above one,** at 1.4 to 1.7 in a second transfer: machines that were not in the first crowd have no zone, and a wrong zone is not corrected while the uplink can carry it.
- **Two levels of switches** carry one copy for each zone below them. Ordering the importers by the latencies between zones would keep siblings together.
- **Wrong site labels.** The travellers form zones, but import from their label's site, so a link of two node rates carries more than two copies. They would have to import from the site in which they are.
- **A sharer at a desk** shares its uplink with whatever its neighbours export. The coordinator does not know the sharer's zone.
- **Two crowds that learn at once** name the same switch differently, and each device keeps the later name.
- **Relays** help a site with zones only once they have a zone. Placement can read it from `Swarm::learned_link`, but no other device knows it yet.
- Real switches were never tested. The testbed's uplinks are token buckets.
