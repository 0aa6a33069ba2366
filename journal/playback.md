# Playback

## Problem

Nothing could be opened before the last byte: 510 s for 60 GB on 1 GbE. The target is a first picture in 2 s, also while the sharer seals. A MOV from most
exporters has its index at the end, which the sharer sealed and sent last. `PiecePicker` had deadlines, but a partial or overdue fetcher imported every stripe,
so each viewer would have taken its own copy from the sharer.

## Where a viewer keeps pieces

| Option | Result |
|---|---|
| A sealed copy in the cache | Not built. The ledger reserves the whole size, so a laptop could not play a file above its free space, and one look would evict real cache |
| Memory, never announced | Not built. Without fetchers, every viewer would be served by the holders |
| **64 MiB of memory, announced and withdrawn** | No reservation, no record and no cleanup. It reuses the relays' `Withdraw`. A seek back by more than 32 MiB downloads again |

A viewer announces nothing to a source. `3583b36` ignores `Withdraw`, so after one pass it would regard the viewer as complete and offer nothing more.

## Crowds

These runs use the in-memory network of `reelswarm-proto`'s tests: 100 MB, 8 MB/s uplinks, 1 ms delay, no site limits, viewers at 4 MB/s with 256 pieces of
memory. "Waiting" is the total of the worst viewer, including its start. Each figure is one run, before the rule for overdue pieces below.

24 viewers and no fetcher:

| Read-ahead from neighbours | One site, two seeds: waiting; sharer's copies | Three sites, two seeds |
|---|---|---|
| In order | 19.8 s, 16.1 s; 2.85, 1.66 | 29.6 s, 27.2 s; 3.72, 3.42 |
| **First quarter in order, then rarest first** | 0.67 s, 0.61 s; 1.00, 1.22 | **14.2 s**, 0.46 s; 2.52, 1.72 |

The first guess, a deadline for the whole window, failed: neighbours all lacked the same pieces. One run over three sites still stalls. The likely cause, not
confirmed, is that its viewers drifted more than a window apart, and each group then needed its own stream from a sharer with room for two.

27 fetchers and 3 viewers:

| Viewers | One site: waiting; last fetcher; sharer's copies | Three sites |
|---|---|---|
| None | 13.21 s; 1.00 | 12.73 s; 1.005 |
| From the start | 0.41 s; 13.22 s; 1.00 | 0.33 s; 13.03 s; 1.005 |
| From the start, 4 s late | 0.13 s; 13.26 s; 1.00 | 0.21 s; 13.03 s; 1.005 |
| From 59% of the file, 2 s late | 0.88 s; 13.94 s; 1.06 | 1.92 s; 13.09 s; 1.04 |

A viewer ahead of the crowd costs it up to 0.06 of the bound. `Prioritize` only reorders the sharer's first copies, so most of what such a viewer reads is no
duplicate. It had to be a message: the sharer offers only what it has sealed, and cannot infer what a viewer waits for.

## Overdue pieces

To avoid duplicates, a viewer with neighbours first took whichever piece the sharer suggested. `bench.playback --scale tiny` then stalled for nearly the whole
crowd. A piece whose first copy does not reach the viewer's neighbours waited until the sharer had no other piece of the window to suggest. The viewer now claims
in order for 0.3 s once its next piece has been absent for 0.3 s.

| | Suggestions always first | With the rule |
|---|---|---|
| In-memory network, a lost first copy | 4.2 s | Under 1.5 s |
| `--scale tiny`, three seeds, debug build on a loaded 2-core machine: longest stall | 0.0, 3.7, 3.6 s | 0.30, 0.32, 0.58 s |
| In those runs, the crowd's p99 with viewers minus that without | 0.06, 0.07, -0.06 | 0.00, 0.11, 0.11 |

The last row is too noisy to give the rule's cost. 21 in-memory crowds without a lost first copy were the same with and without it.

On 32 cores, with 27 fetchers, three viewers and 500 MB at 200 Mbit/s (seeds 901 to 903, in two series), the longest stalls were 5.5, 2.1 and 1.9 s without the rule, and 3.6, 2.5 and 2.7 s with it.
The crowd's p99 rose by 0.19, 0.06 and 0.06, and by 0.13, 0.03 and 0.11. So it does not remove the stalls at that scale, and their cause was not traced.

That rule has been replaced, as the next section describes.

## The cause of the stalls

The simulator now has viewers, which run the production `ReadWindows`. Traces of each piece's arrivals, simulated and on real daemons, showed five causes.

| Cause | Evidence | Change |
|---|---|---|
| When only a viewer had a free slot, the source dropped every unsent piece that the viewer could not use. They then waited until the source had nothing else | Piece 87 first left the sharer after 19 s. Stalls of 21 s | A reader gets first copies only in a stripe that no fetcher imports, and none is dropped for it |
| A range of `Prioritize` was forgotten while its pieces were unsealed or on offer | A first picture after 21 s, because the index came last | Unsealed pieces count as pending, and `Lacking` is state, not an event |
| The allocator made a crowd yield to a viewer of the same file | Fetchers named another transfer for 20 s, and their site ended at 1.5 | All flows of a file have its highest class |
| A source's uploads are an open loop: a slot is free once a lane takes the piece | A real sharer at 60 Mbit/s had 70 to 190 pieces in flight, with or without viewers. A claim took 0.6 to 1.4 s at the median, and 5 to 9 s at p99 | The source sends a piece of `Lacking` again after 0.6 s |
| Peers offered a viewer every new piece, and it declined those outside its window | Reasoned from the code | `Request` |

Each step on `flat-small-sites` with three viewers, seeds 1 to 6. Without viewers the last fetcher has 1.14 to 1.16.

| Step, each added to those above | Longest stall, s | Viewers above 0.5 s, of 18 | Last fetcher | Sharer's copies |
|---|---|---|---|---|
| None | 0.4 to 20.8 | 15 | 1.17 to 1.47 | 1.05 to 1.15 |
| The classes of a file | 0.7 to 21.0 | 16 | 1.15 to 1.18 | 1.04 to 1.08 |
| `Request`, and no first copies for readers. Two first pictures took 21 s | 0.1 to 4.1 | 10 | 1.15 to 1.23 | 1.01 to 1.03 |
| Duplicates for the first quarter of the window, and a slot for each player. Likewise | 0.1 to 1.3 | 10 | 1.15 to 1.24 | 1.02 to 1.06 |
| `Lacking` covers the whole window, and orders the first copies | 0.4 to 0.7 | 2 | 1.16 to 1.18 | 1.06 to 1.10 |
| At most one duplicate for ten first copies | 0.5 to 1.1 | 11 | 1.15 to 1.18 | 1.04 to 1.06 |

The last step costs stalls, but without it one variant collapsed: duplicates delayed the first copies, which became overdue too, and the crowd took 1.3 to 1.7.

Seeds 1000 to 1003, simulated. The later build also has the choice of senders by outcome. A tenth of the fetchers play at half their link's rate from the moment of the share.

| Crowd | Longest stall before; after, s | Last fetcher before; after; without viewers |
|---|---|---|
| `flat-small-sites`, 60 Mbit/s | 1.0 to 2.9; 0.3 to 0.4 | 1.26 to 1.56; 1.17 to 1.20; 1.15 to 1.16 |
| `flat-sites`, 1 Gbit/s | 0.3 to 2.6; 0.3 to 0.5 | 1.04 to 1.08; 1.04 to 1.05 |
| `studio-60` without its features, 200 Mbit/s with WAN delay | 1.7 to 20.8; **1.0 to 1.9** | 1.12 to 1.54; 1.08 to 1.11; 1.05 to 1.10 |

Real daemons ran only on saturated cores, where a crowd without viewers took 1.3 to 2.2, so **the gain is not confirmed there**. With 20 Mbit/s, 80 MB and seeds 1000 and 1001, the longest stall went from 10.2 and 12.6 s to 4.4 and 5.4 s.
The crowd's p99 without viewers was 1.27 and 1.32 before, and **1.47 and 1.54** after. With viewers it was 1.47 and 1.55, then 1.51 and 1.66. The later binary was built without link-time optimization and has
all other changes since `3bc27e3`, so that rise needs a run on idle cores.

### What failed

| Attempt | Result |
|---|---|
| The source holds a slot until the importer announces the piece | No stall above 0.6 s and 1.01 copies. It also helped crowds without viewers: the last of `dozen-idle` had 1.12 instead of 1.17. But `ethernet-single-lossy` had 8 or more instead of 1.2, and a real sharer with viewers used 80% of its uplink |
| [A separate limit](playback-flight-limit.patch) of 0.25 s and three round trips of pieces in flight, only beside a player | Simulated stalls of 0.9 to 1.1 s with WAN delay, and no gain elsewhere. The crowd's rate then depends on its importers' latency: on saturated cores one real crowd took 2.9, against 1.2 without viewers. That run does not prove the limit guilty, but a viewer must not be able to do that |
| An unsent piece that later ones have overtaken goes to the viewer; a viewer claims its next piece again after 0.5 s | Behind switches the stalls fell from about 4 s to 1.5 s, and two of three crowds rose from 1.2 or 1.3 to 1.85 |

### With an adaptive limit at the source

[A limit on the source's pieces in flight](source-flight-limit.md) that shrinks while its uplink is full removed most of the stalls, but cost `switches` 0.06 on real daemons.
In these runs it started only once the uplink had been full, and the remaining stalls arose in the first three seconds. Real daemons of release builds without LTO, on 6 cores of a loaded host: 27 fetchers and
3 viewers at 60 Mbit/s, with 68 or 72 MB and no added delay. A cell has the longest stall of each crowd, in seconds. Above 0.5 s, a viewer counts as stalled.

| Build | Longest stalls | Last fetcher |
|---|---|---|
| No limit | 3.6, 3.9, 4.1, 5.3 | 1.40 to 1.46 |
| The limit | 0.6, 0.7, 0.6, 0.4, 0.3, 0.7, 0.4, 0.4, 1.0, 0.9, 0.3 | 1.16 to 1.28, and twice about 1.6 |
| It starts closed while a peer plays | 0.2, 0.2, 0.4, 0.5 | 1.18 to 1.22 |
| The same, while the host was saturated | 1.0, 0.6, 0.9, 1.1 | 1.45 to 1.89 |
| Instead, [a player claims its next 16 pieces beyond its window](playback-next-pieces.patch) | 0.2, 0.8, 0.6, 1.3 | 1.19 to 1.22 |
| Both | 0.4, 0.4, 0.4, 0.3 | 1.18 to 1.25 |
| The claims, and a window of 4 pieces for a reader, which would limit a fast one | 0.3, 0.3, 0.4, 0.3 | 1.19 to 1.21 |

The closed start has a cost. In simulated `flat-sites` at 20 Mbit/s the mean longest stall fell from 1.95 to 0.96 s (8 seeds), but in `studio-60` with WAN delay it rose from 0.8 to 1.2 s (4 seeds), since the limit first has to grow to the path.
The crowds were unchanged. Fetchers that claim in order beside a player cost that crowd 0.06, and claiming an overdue piece again after 0.3 s gained nothing beside the closed start.

### Only while a peer plays

**The limit with the closed start is in use, and only while a peer plays.** On 32 cores at 200 Mbit/s, [the longest stall fell from 1.0–3.1 s to at most 0.24 s](source-flight-limit.md#results-of-both), and no viewer stalled.
At 60 Mbit/s it was 0.0, 0.4 and 0.2 s, and up to 1.1 s on 6 cores of a loaded host.

At 20 Mbit/s, simulated viewers still stall. Traces show claims that take 1 to 2 s, at the source or behind the viewer's own read-ahead. Means of the longest stall in `flat-sites`, over 6 or 12 seeds:

| Variant | Stall, s |
|---|---|
| No limit | 2.8 |
| **The limit** | 1.1 to 1.3 |
| It starts with the player's first message, not at the next tick | 1.4 |
| It starts with 10 exempt pieces | 1.3 |
| A burst of 48 or 100 duplicates instead of 16. The crowd loses 0.02 or 0.07 | 1.1; 1.4 |
| [A player claims its next 16 pieces beyond its window, and again after 0.4 s](playback-next-pieces.patch). Real daemons at 60 Mbit/s gained nothing: 0.2, 0.4 and 0.2 s | 1.0 |

### What remains

- With WAN delay or at 20 Mbit/s, simulated viewers stall for 1 to 2 s at the start. A piece then takes longer through the crowd than the first picture does, which only a later start can hide.
- Behind congested switches, in the first seconds of a first transfer, simulated viewers at 200 Mbit/s stall for 0.5 to 1.6 s. One stripe's importer is slow, and the crowd itself gets under half its rate.
- If nine tenths of a crowd play from slightly different times, they still stall, and the sharer sends two copies. Seeds 1000 and 1001 had 2 and 16 s before. The rules above first made that 54 and 51 s.
  Lifting the limit on duplicates for such a crowd gave 25 and 33 s, and also giving its readers first copies 8 and 1 s. Those two exceptions were chosen on these seeds.
- A viewer that starts ahead of the crowd waits about 2.5 s for its first picture.
- 32 MiB of read-ahead is half a second at 500 Mbit/s, which is less than the time until a duplicate.

## HTTP

- The address has its own port, so a shared file never has the origin that holds the API's token.
- `Cross-Origin-Resource-Policy: same-site` blocked the page's own player: Chromium does not regard two ports of `127.0.0.1` as one site.
- Players close the connection to seek. An address therefore keeps its last reader for 20 s, and a reader without a request keeps its peers.
