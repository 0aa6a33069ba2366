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

## HTTP

- The address has its own port, so a shared file never has the origin that holds the API's token.
- `Cross-Origin-Resource-Policy: same-site` blocked the page's own player: Chromium does not regard two ports of `127.0.0.1` as one site.
- Players close the connection to seek. An address therefore keeps its last reader for 20 s, and a reader without a request keeps its peers.
