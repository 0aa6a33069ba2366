# The crowd scheduler

This entry covers the offers and the scheduler of 0.1.0. [device-scheduler.md](device-scheduler.md) replaced its windows and routing.

## Problem

The last of 800 fetchers has to finish within 1.17 times the bandwidth bound. With symmetric links, a fetcher's downlink
is no faster than the sharer's uplink, so any time for which it idles is lost for good. The ratio is therefore the sum
of three things: message overhead, the lag of a piece behind the sharer, and idle time of the links.

| Term | Floor at 32 MB, 3 Mbit/s, 16 KiB pieces | At 60 GB, 1 GbE, 512 KiB pieces |
|---|---|---|
| Tag, signature, TLS, one claim, acknowledgements | about 3% (3.5% simulated) | under 1% |
| Forwarding, 9 / piece count | 0.5% | 0.01% |
| Queueing that keeps the links busy, about 100 pieces of lag | 5% | about 0.3% |

On 10 GbE the links are not the limit; see [cpu-per-piece.md](cpu-per-piece.md).

## Designs that were only reasoned about

- A chain or striped trees need almost no messages, but one slow or sleeping laptop delays everything below it.
- A relay duty attached to each piece gives exactly one copy per site without agreement, but old files and late arrivals
  need a pull path with agreement anyway. So there is only that path: a coordinator per site, found by hashing.

## Changes, each with its own gain

Simulated, one seed each. S is scale `small`. M is 192 fetchers in six sites, and M' is 320, with the file and links of
`large`. Pairs are p50 / p99.

| Change | Case | Before | After |
|---|---|---|---|
| One signature per piece, instead of signed batches of 16 | Time for the sharer to send one copy, one site | 1.054 | 1.025 |
| Importers withhold second-hand pieces from other sites for 3 s | S | 1.19 / 1.32 | 1.17 / 1.24 |
| Rarest first, instead of newest first | S | 1.17 / 1.24 | 1.13 / 1.20 |
| The last two together | M | 1.18 / 1.20 | 1.11 / 1.12 |
| Hold a source's offers when the window is full, instead of declining | One to one, 1 Gbit/s | 17.2 | 1.004 |
| The same, with separate claim timeouts for the mesh and for imports | S with one slow site, p99 | 2.29 | 1.21 |
| Suggest a piece again if its suggestion was not claimed | S, time to send one copy | 1.07 | 1.025 |
| Separate download windows for the mesh and for imports | M, p99 | 1.16 | 1.12 |
| Size windows from the peak rate, with a constant base | M' | 1.13 / 1.14 | 1.10 / 1.11 |
| Let a window hold 0.75 s of traffic instead of 0.5 s | M' with 64 MB | 1.11 / 1.29 | 1.10 / 1.11 |
| Pause the uploads of slow uplinks | M' with 20% laptops, across the two window changes | 1.24 / 1.92 | 1.19 / 1.49 |

## Wrong guesses

- **Batches of hashes looked cheap.** Consecutive pieces go to different importers, so nearly every piece from the sharer
  carried its own batch.
- **The newest piece is not the rarest.** A piece that enters a site late has a low index, and stayed with its importer
  until the end. Oldest first among the rarest was also bad: 1.16 / 1.32 on S.
- **A smooth window formula is not harmless.** `8 + 0.05 × rate` is 9.05 at 21 pieces a second, so the window flipped
  between 8 and 9 and kept losing slots. Three sweeps were misread as an effect of the window's size.
- **Judging each upload pause by the download's speed-up** (commit `d2b311b`) made laptops worse than no pause:
  1.35 / 2.05. Probably their queues drain too slowly for the pause to show an effect in time.
- **The simulator drops no packets.** It gave about 1.14 for 1,000 pieces of twice the duration, and real daemons gave
  1.30 with 32 KiB pieces. The sharer's window of 13 pieces was twice its link's buffer, and it sent 1.3 copies.

## Window size on real sockets

48 fetchers, 3 Mbit/s, one run each.

| Pieces | Fetcher's window | Sharer's window | p50 | p99 | Sharer's copies |
|---|---|---|---|---|---|
| 1,038 of 32 KiB | 9 | 13 | 1.265 | 1.271 | 1.28 |
| | 9 | 7 | 1.142 | 1.177 | 1.07 |
| | 7 | 7 | 1.130 | 1.182 | 1.05 |
| | 6 | 9 | 1.142 | 1.160 | 1.09 |
| | **6** | **7** | 1.148 | 1.159 | 1.06 |
| | 5 | 7 | 1.153 | 1.166 | 1.05 |
| | 4 | 6 | 1.166 | 1.182 | 1.05 |
| 1,954 of 16 KiB | 9 | 13 | 1.114 | 1.125 | 1.05 |
| | 9 | 9 | 1.113 | 1.120 | 1.05 |

With 16 KiB pieces the simulator agrees with the testbed: 1.12 / 1.15 to 1.17 against 1.12 / 1.17 at `small`.

## Sender offers against a pull mesh

Commit `94a3499` has a pull mesh inside each site, with the same striped importers. Scale `small`, real sockets, one run
of each pull variant and three of offers.

| Design | p50 | p99 |
|---|---|---|
| Pull, 1 request per peer and 4 in all | 1.175 | 1.231 |
| Pull, 1 and 6 | 1.162 | 1.199 |
| Pull, 1 and 8 | 1.163 | 1.217 |
| Pull, 2 and 4 | 1.238 | 1.305 |
| Pull, 2 and 6 | 1.171 | 1.279 |
| Pull, 2 and 8 | 1.156 | 1.193 |
| **Offers** | 1.128 to 1.132 | 1.189 to 1.204 |

Offers stay: the median is better, the tail is the same, and a sender controls its own load. The pull mesh was not run at
`large`.

## One claim for every seeder

A slow seeder that answered first took the whole initial window. Each source now has one claim outside the window. Three
seeders then deliver in 4.55 s instead of 5.14 s, against a bound of 4.46 s. At `small`, three runs beside nine seeder
benchmarks gave p99 1.28 to 1.32, and three without them 1.16 to 1.19.

## Small packets

With 32 KiB pieces, 266 real fetchers gave 1.143 / 1.171, and received 7.4% more bytes than the file, without most
headers. A packet capture showed 15 data packets and 11 acknowledgements per piece, not 3 and 3: Linux sent a piece as
one batch, and the token bucket split any batch above its burst into single packets. Writes of ten segments
([cpu-per-piece.md](cpu-per-piece.md)) made 16 KiB pieces affordable. Both together gave 1.093 / 1.104, at 67 instead of
92 CPU s/GB. In the simulator, which has no split batches, the smaller pieces alone gave 1.130 / 1.157 to 1.098 / 1.115.

## Announcing a piece when it is claimed

A hop takes an announcement, a claim and a piece, so announcing a piece while it is still on its way looked like it would
halve the lag. It does not: everybody claims the newest piece, and the upload slots wait for it. Simulated with 32 KiB
pieces, in commit `1a6a95a`:

| Variant | `small` | 266 fetchers | 100 fetchers in one site |
|---|---|---|---|
| **Announce when stored** | 1.127 / 1.166 | 1.130 / 1.157 | 1.112 / 1.144 |
| When claimed inside the site | 1.123 / 1.153 | 1.144 / 1.168 | 1.114 / 1.136 |
| When claimed anywhere | 1.272 / 1.310 | 1.225 / 1.243 | |
| Inside the site, with waiting uploads outside the window and a 40% larger download window | | | 1.200 / 1.249 |

## The constants are on a plateau

Simulated, 133 fetchers in one site, 16 KiB pieces, against 1.089 / 1.101: windows of 7, 8 and 10 pieces gave a p50 of
1.095, 1.093 and 1.086; 6 or 12 initial neighbours a p99 of 1.098 and 1.121; a decline backoff of 0.3 or 1.5 no change.
Only slot rotation matters: without it the p50 is 1.074, but the p99 1.192. With 266 fetchers, mean of two seeds:

| A slot moves after a piece | p50 / p99 |
|---|---|
| With a chance of 2%, 1%, 0.5% | 1.098 / 1.114, 1.094 / 1.119, 1.091 / 1.124 |
| With 3%, if an idle neighbour lacks 3 times as many pieces | 1.091 / 1.107 |
| **With 10%, at 5 times** | 1.089 / 1.109 |
| With 30%, at 8 times | 1.087 / 1.113 |

A peer with several slots still loses one with a chance of 2%, so that a newcomer is served.

## Gigabit links

All tuning had been at 3 to 6 Mbit/s, where the window is a constant number of pieces. At 1 Gbit/s it held 150 ms of
traffic, against buffers of 20 ms. Once the simulator had loss ([crowd-simulator.md](crowd-simulator.md)), that showed.
Simulated: 45 fetchers, three sites, 60 ms between them, 2.5 GB.

| Change | p50 / p99 | Drops per piece |
|---|---|---|
| Every window holds 150 ms | 1.138 / 1.301 | 0.047 |
| 50 ms | 1.160 / 1.207 | 0.028 |
| 25 ms | 1.087 / 1.128 | 0.009 |
| 25 ms in the mesh, and 150 ms for imports and sources, which one-to-one transfers need | 1.075 / 1.197 | 0.002 |
| The mesh download window is at least the upload window (mean of two seeds) | 1.073 / 1.082 | 0.001 |

The last row removes a deficit that would have grown with the file: claims wait behind a device's own uploads, so a
window of 8 claims beside 11 uploads downloaded at 8/11 of the link, and its rate never justified a larger window.

Real sockets at 400 Mbit/s without delay, 24 fetchers, did not confirm a gain: 1.071 / 1.081 and 1.064 / 1.078 with
20 ms, and 1.054 / 1.064 in one run with 150 ms. The harm in the simulator is to flows with delay, which the testbed
cannot add at that rate. A minimum of 9 pieces instead of 6 gave 1.061 / 1.068 against 1.081 / 1.089 for 35 GB, with
three times the drops, and was not taken. Runs on [separate machines](separate-machines.md#results) later raised the window to 50 ms.

## Slow and frozen seeders

- **One trial in about sixteen with a slow seeder took 52% longer.** The guess was a slow piece at the end, and keeping
  late peers out of the end did not help. The figure was 3/2: one of the three fast seeders was idle. Seeders that had
  just fetched the file still counted as neighbours. The second guess was that nothing was "imported" from the third; that
  rule now applies only to other sites, but the slow trials remained. A message trace showed the cause: two neighbours
  held the whole window, and the third was declined every time. A neighbour with three claims fewer than another is no
  longer declined.
- **Keeping late peers out of the end** added a tail of 3 s to one run in ten, when such a peer had the only copy. They
  are now excluded only while other claims are in flight.
- **Frozen fetchers** delayed a new one by 5 to 8 s, because expired slots went to other frozen peers. One offer to every
  peer, outside the window, brings that under 2 s.
- **Dark seeders in back-to-back trials** gave a first piece after 1.74 s at p99, and after 0.36 s with a pause of 2 s
  between trials. The live seeders had just been dark, so their links were probably in TCP's exponential backoff. With
  `TCP_THIN_LINEAR_TIMEOUTS` it is 0.37 s. The two were measured on different, similarly busy hosts. On one overloaded
  host, where trials are further apart anyway, they gave 0.44 and 0.38 s. macOS has no such option.

## A site link slower than the node links

Simulated: 10 Gbit/s nodes, 1 Gbit/s site links, 19 fetchers, 2 GB. The p50 is 1.35 and the p99, which is in the sharer's
own site with a bound of 1.7 s, 3.3. Dividing an importer's weight by its slots took these from 1.46 and 5.5. Reserving
the site link for suggested pieces, and letting the source export from the end of the file, were not measured apart; with
3 Mbit/s site links at `small` they took the p50 from 1.61 to 1.48 together. What remained looked like overload, since each
importer has its own window. [slow-site-links.md](slow-site-links.md) has the cause and the fix.

[uneven-crowds.md](uneven-crowds.md) covers slow uplinks.

## Several files at once

The peak hour's median fetch time seemed to have risen from 20 to 47 s. It depends on the seed, which decides the size of
the most popular file: one build gave 49 s with seed 1 and 20 s with seed 2. Each file has its own windows, so sharing them
looked like a gain. It was not. One run each, all at once, on a host that was saturated for half of the time:

| Variant | Median fetch, seeds 1 and 2 (s) | Median time to `saved` (s) | The crowd's p99 |
|---|---|---|---|
| A build from before the suspected regression | 54, 24 | 36, 28 | 4.2, 4.0 |
| **A window for each file** | 49, 24 | 34, 26 | 3.9, 3.1 |
| The base window divided among the active files | 61, 22 | 32, 25 | 4.5, 5.0 |
| That, except for a sharer's unsent pieces | 59, 25 | 34, 26 | 4.8, 4.5 |
| A peak rate that decays in 5 s | 51, 27 | 35, 29 | 4.1, 3.3 |
