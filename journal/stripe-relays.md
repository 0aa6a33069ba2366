# Stripe relays

## Problem

With symmetric links a crowd needs 98% of its own uplinks, so every laptop and every other transfer costs time that cannot be made up. The uneven crowd's
p99 was 1.78 with both earlier schedulers. Meanwhile 1,200 of a studio's 2,000 machines are idle, and ciphertext needs no key.

Pairs are p50 / p99 of the ratio to the bound, as means over seeds 1 to 3 (1 and 2 where marked), in the simulator. These seeds were used for tuning;
[simulator.md](../docs/simulator.md#crowd-simulator) and [performance.md](../docs/performance.md) have the figures of others.

## Where a relay gets its pieces

| Option | Result |
|---|---|
| Relays are their site's importers, as in the probe that suggested relays | The probe gave 1.07 / 1.10 for the working day, with relays assigned in advance. Not built: the only copy of a piece in a site would be in a stranger's memory, so a relay that imports nothing would starve a stripe unnoticed, and eviction would need backpressure |
| **Relays get each piece from a fetcher** | 1.102 / 1.136 without relays and 1.072 / 1.122 with them. No piece depends on a relay, so the existing claim timeouts handle every failure |

The cost of the choice is that sites of two or three fetchers gain nothing, since a relay takes one of the copies that it could give. The dozen, whose sites have 2 to 6
fetchers, went from 1.095 / 1.134 to 1.091 / 1.143. Sites below four fetchers therefore recruit none.

## Memory or disk

Only the memory relay was built. With 35 GB on Ethernet, 16 MB of memory gave 1.090 / 1.135 and 64 MiB gave 1.088 / 1.140 (two seeds), so staggered arrivals do not seem to
need a stored relay: a late fetcher also lacks the newest pieces. 64 MiB stays, since it lasts only 0.4 s at 10 Gbit/s.

The protocol could only announce pieces. `Withdraw` takes one back, and goes only to neighbours that still lack it, which few do after 4 s. It is never sent for a
piece in flight, whose header may carry an offer that the receiver has to answer.

## Steps

`uneven-400` has 400 fetchers among 1,000 nodes, a third of them laptops.

| Change | `uneven-400` | `uneven-264` |
|---|---|---|
| No relays | 1.25 / 1.74 (two seeds) | 1.23 / 1.73 |
| First version | 1.19 / 1.59 | 1.19 / 1.62 |
| A weak uplink stays weak beside a relay | 1.16 / 1.53 | Alone, later: 1.176 / 1.575 to 1.161 / 1.580 |
| A relay judges its uplink by its neighbours' progress, and needs 3 receivers for a piece, not 2 | 1.07 / 1.19 | 1.16 / 1.58 |
| Fetchers judge theirs by it too | 1.07 / 1.20 | 1.149 / 1.523 to 1.144 / 1.481. Without relays, 1.236 / 1.772 to 1.224 / 1.710 |
| With an oracle that names the laptops, for comparison | 1.05 / 1.14 | 1.13 / 1.48 |

**The first version's mistake:** a relay took eight times its own download rate for the crowd's rate. One that caught up on its stripe then looked too slow and resigned
for good, and the site ran out of volunteers.

| Variant, each alone | Result |
|---|---|
| Senders do not prefer relays | `uneven-400`: 1.064 / 1.200 becomes 1.087 / 1.297. A factor of 24 instead of 8 gave 1.070 / 1.179 against 1.071 / 1.201, so it is 16 |
| A relay with a backlog claims nothing | It sends 7 pieces for each one received instead of 4.7, but fewer in all: 1.083 / 1.257 |
| One relay for each fetcher instead of a quarter | 1.064 / 1.200 against 1.071 / 1.192. Not worth the machines |
| Up to 48 neighbours instead of 24 | 1.073 / 1.174 against 1.071 / 1.201; it is 32 |
| Weak relays stay | 1.077 / 1.229 against 1.071 / 1.192 |
| Laptops beside relays upload one piece at a time, or none | `uneven-264` with one: 1.155 / 1.518 against 1.144 / 1.481. `uneven-400` with none: 1.074 / 1.170 against 1.071 / 1.201, and a worse last laptop. **They keep uploading two** |
| Laptops get the same priority as other fetchers, not 0.3 | `uneven-264`: 1.166 / 1.397, and without relays 1.279 / 1.551 against 1.224 / 1.710. The median must not regress, so it is 0.5 |

A cost: the site that imports most took 1.1 to 1.6 copies in `uneven-400`, against 1.06 without relays. It is a large site with a fast link, and the cause was not found.

## Lanes

A piece of a 60 GB file has 512 KiB, twice a lane's limit of unsent bytes. Its write blocked for several round trips of a cold lane, and rotating over 12 lanes kept all of them cold.
35 GB to 54 fetchers on simulated Ethernet, against the nominal rate, two seeds:

| Build | p50 / last |
|---|---|
| Before | 1.196 / 1.269 |
| A limit of 512 KiB, and the lane that became idle last | 1.143 / 1.186 |
| With relays too | 1.088 / 1.140 |

## On real machines

The working day: 54 fetchers and 55 idle machines in six sites, 6 GB at 1 Gbit/s, an MTU of 60,000, CUBIC and no priority. Topology 611 and seeds 611 to 613 were not used for tuning.
The three runs of `3583b36` preceded the other three instead of alternating with them.

| Build | p50 | Last |
|---|---|---|
| `3583b36` | 1.167, 1.183, 1.195 | 1.318, 1.365, 1.276 |
| Relays; a fetcher with a relay gives its uplink to other shares first (`f075572`) | 1.144 | 1.244 |
| **The same, but an importer keeps its uploads first** (`390fda1`) | 1.066, 1.081, 1.070 | 1.158, 1.163, 1.217 |

The second row was my error, and the simulator had not shown it: an importer that gave way to another share starved its whole site of one stripe.

`transfers` named `sources` or `downlink` for each late machine, and all of them were in the sites with three to five fetchers. A site of three recruits no relay, and in the last run
each of its three machines also shared or fetched another file. In that run, the sites with eight or more fetchers finished within 1.13.

Giving other shares their speed back worked only in part. In the simulator, four times the weight for a first replica took `saved` from 3.7 to 2.6, and the crowd from 1.066 / 1.113
to 1.066 / 1.129. On the machines, `saved` went from about 3.9 to 3.3. Other fetches stayed at 2.9 to 4.3, because their own downlinks carry the cut, which no relay can change.

## 60 GB

One simulated run of `studio` takes an hour on 8 cores, so it was run once, at `f075572`: p50 522 s, 95% within 537 s, p99 552 s and the last 619 s. The last machine shared another file, and one that took 601 s
was a replica. That build still had the importer's error above; whether it caused the tail is not known.

It did not. Seed 702 at `752fe9d` gave p50 520 s, 95% within 535 s, p99 557 s and the last 632 s, and the last again shared another file. The slowest replica took 570 s.
My guess was that the queue of its own uploads delays the claims that drive its download. `relayed-working-day` with 12 GB and an MTU of 1,500 does not reproduce that tail, and the weight of those uploads changes little there (seeds 1 to 8):

| `UNRELAYED_WEIGHT` | The slowest machine that shares another file | `saved` of the other shares, median in each run |
|---|---|---|
| **4** | 1.097 to 1.154 | 2.2 to 3.6 |
| 1 | 1.097 to 1.154 | 3.4 to 3.6 |
| 0.25 | 1.098 to 1.136 | 3.4 to 4.2 |

So the cause is still unknown. It needs a smaller scenario that shows it, probably with the large sites and long other shares of `studio`.

## The working day again, alternating

Topology 811 and seeds 811 to 813, at `14fcebb`: p50 1.076, 1.090 and 1.070, and the last 1.209, 1.287 and 1.183. `3583b36` had 1.189, 1.185 and 1.187, and 1.297, 1.295 and 1.285.
Seven of the 162 fetches were above 1.17. Five of those machines also downloaded another file, as a fetcher or a replica, and received the cut at about 95 to 110 MB/s instead of 118, with `downlink` as the bottleneck.
The other two had no other transfer, and the cause of their dips is not known.
