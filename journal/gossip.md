# Gossip

**Problem.** An `Offer` is on the main job's critical path, so it must reach 1,000 nodes well within a second, with a third
of them asleep. An entry should cross each site link about once, and idle traffic must stay well under 1 kB/s a node.

## Options

Only the chosen design was built. The others were reasoned about and not measured.

| Between sites | Verdict |
|---|---|
| A few random far neighbours per site pair, with announce and pull | The WAN delay exceeds the spread inside a site, so every far link pulls its own copy |
| An elected gateway per site | One crossing, but it needs site-wide presence, and a sleeping gateway stops gossip for a failure timeout |
| **The author relays to one device per site**, racing dials and hedging on a late acknowledgement | Chosen. No election; it costs a dial per site when the author has no recent contact there |

| Inside a site | Verdict |
|---|---|
| Plumtree | About one copy, but every sleeping node breaks the tree until a timer repairs it |
| Flood everything | Several copies of each `Holdings` entry, which dominates the traffic |
| Announce everything | Three trips per hop, and round trips reach 2 s during a crowd |
| **Flood small file entries, announce the rest** | Chosen |

A probe of a random device usually needs a TLS handshake. One every 3 s would alone cost about 1 kB/s, so the rate is fixed
per site (5 a second) instead of per node, and rises for a node whose samples fail.

## Results

Simulated, one seed: 1,000 nodes in 6 sites, round trips of 2 ms and 100 ms, two more round trips for a dial, no bandwidth
limit, no CPU time. Headers and handshakes are estimated at 160 and 3,000 bytes. Each row is 12 entries, timed to the last node.
Command: `cargo test -p reelswarm-proto --lib group_of -- --include-ignored --show-output`.

| Entry | Nodes asleep | Median | Max | Copies per node | Copies per site |
|---|---|---|---|---|---|
| Flooded, with dials | none | 360 ms | 360 ms | 4.05 | 1.00 |
| Flooded, with dials | a third, for 15 s | 640 ms | 660 ms | 4.39 | 1.02 |
| Announced, on the links that those opened | none, or a third | 70 ms | 70 ms | 1.00 | 1.00 |

An idle node sends 398 B/s. In a group of 150 it sends 912 B/s, because smaller sites sample more often per node.

| Convergence after a partition of | 150 nodes, first version | 150 nodes | 1,000 nodes |
|---|---|---|---|
| One site | 3.11 s | 1.90 s | 1.35 s |
| Four nodes | 4.54 s | 2.39 s | 2.50 s |
| One node | 4.25 s | 3.06 s | 2.95 s |

The first version waited for a sample's 4 s timeout before it sampled faster. It now samples again when a reply is 1 s late.
That change also alters the random draws, so part of the difference may be noise.

## Storms on real daemons

10,000 `seed` and `unseed` commands an hour on 1,000 daemons cost 7.9 kB/s at p99. I suspected the nodes that ran the commands. Splitting
the traffic by role showed that nodes with no role had nearly the same p99, which pointed at the number of neighbours: up to 15, against a mean of 6.

| Change, one run each unless stated | p50 | p99 | Max, kB/s | An `unseed` to 99% |
|---|---|---|---|---|
| Before | 2.7 | 7.9 | 8.8 | 0.13 to 0.21 s |
| Batch announcements of `Holdings` for 1 s after a burst of 8 | 1.9 | 5.8 | 7.4 | 0.16 to **1.85 s** |
| A burst of 32; at most 5 subscribers that have other links (three runs) | 2.4 | 3.9 | 4.4 | 0.16 to 0.44 s |

A burst of 8 was used up by two shares and their handovers, which are no storm. A burst of 32 lasts 18 s in a storm, so the benchmark's
warm-up grew from 2 to 20 s for the last row. The first seconds of a storm cost more than that row shows: p99 is 5.2 kB/s over the first 30 s in the simulator.

One figure got worse. The slowest of 300 returning nodes needs 2.1 to 3.1 s to an identical index, against 0.41 s in the one earlier run. A later
run recorded when each node returned. The seven that needed over 0.4 s all returned in the first 2 s, and all finished 2.6 to 3.3 s after the
window began. Every later node needed at most 0.38 s. So rejoining did not get slower: the benchmark compares digests with an online node,
and that fails until the index has settled after the 500 shares. Batches of 1 s for each hop of their holdings explain that time.

To cut the first 30 s of a storm, I omitted from a queued announcement the entries that its receiver had announced meanwhile. In the simulator
(1,000 devices, three seeds) the median fell from 3.07 to 3.03 kB/s, and p99 went from 5.15 (5.14 to 5.33) to 5.18 (5.18 to 5.31). Headers
dominate, so only an empty batch saves much. The change was not kept.

## Healing depended on luck

The subscriber limit changed the random draws, and the test that heals one isolated node among 150 exceeded its 5 s. Its author had given up relaying,
so its entry reached each other site only when a sample happened to cross. The author now keeps those entries, and relays them again when it becomes
ready or hears from that site.

| Simulated convergence after a partition of | Before | After |
|---|---|---|
| One node of 150 | Over 5 s | 0.87 s |
| One node of 1,000 | 2.95 s | 0.54 s |
| Four nodes of 1,000 | 2.50 s | 4.79 s |

The last two rows also differ by the subscriber limit, with one seed each. Four nodes that stay ready among themselves still wait for a sample.

Those resumed relays later overloaded slow links. They [now dial only when the author becomes ready](heal-during-a-crowd.md).
