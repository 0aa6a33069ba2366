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

Not measured: real daemons, announce storms, and the first seconds after many neighbours freeze at once.
