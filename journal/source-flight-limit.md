# A source's pieces in flight

A source [holds its duplicates](#held-duplicates) while first copies fill its uplink. It limits its pieces in flight [only beside a player](#only-beside-a-player), because a permanent limit costs `switches` 0.06 on real daemons.

## Problem

A source's upload slot is free once a lane takes the piece, so only the sum of the importers' windows bounds what is in flight. That is seconds of pieces. They overflow the uplink, arrive late and are sent twice.
A [fixed limit](playback.md) broke lossy paths, which need as many in flight.

## The permanent limit

In a crowd, importers confirm each piece of a source at once. Unconfirmed pieces take upload slots, except for an exempt number, which is unlimited at first. It shrinks by 4% at each tick at which the uplink has a queue
and the confirmations are within 7% of their peak rate. Otherwise it grows by 15% while it limits.

Simulated means of two to four seeds. Cells have the last machine, and then the sharer's copies.

| Variant | `flat-sites` | `narrow-alone` | `ethernet-lossy` |
|---|---|---|---|
| No limit | 1.13; 1.04 | 1.17; 1.37 | 1.19; 1.05 |
| Shrinks at any queue | 1.13; 1.01 | 1.11; 1.23 | **1.25**; 1.02. Bursts cause queues on a link that is 88% busy |
| Never below 0.5 s | 1.13; 1.05 | 1.14; 1.33 | 1.18; 1.03 |
| Never below six round trips | | 1.13; 1.21 | **1.23**; 1.02 |
| Shrinks only near the peak rate | 1.13; 1.02 | 1.16; 1.31 | 1.20; 1.04. On held-out seeds, **1.24** against 1.20 |

These variants also shrank at a queue of the site's link. That delayed the sharer's own site beyond a test's limit in two of eight seeds, so the limit does not.

### On real daemons

The limit, the first two of [the other changes](#the-other-changes) and the [rules for four traps](simulated-full-size.md#four-traps) against `9ce7e89e`, alternating on 32 cores that were at most 45% busy, with seeds 4001 to 4003. Cells have the last machine.

| Case | Before | With them |
|---|---|---|
| `flat-sites` | 1.15, 1.15, 1.19 | 1.15, 1.16, 1.14 |
| A sharer that accepts no connection | 1.45, 1.28, 1.24 | 1.30, 1.29, 1.30 |
| `switches` | 1.25, 1.26, 1.22 | **1.33, 1.29, 1.31** |
| `switches` with one build on another host, the limit off and on; seeds 4001 and 4003 | 1.23, 1.25 | **1.31, 1.30** |

So the limit itself is the cause, and the simulator does not show it: 1.35 without and 1.34 with it, over six seeds. The worst switch gets 2.5 to 3.1 copies instead of 1.7.
A guess is that pieces for importers behind congested switches take the slots of the others. The sharer's interface carried as many copies as before. The limit does [remove most stalls of playback](playback.md#with-an-adaptive-limit-at-the-source).

## Held duplicates

A sharer that is alone in its site had up to 284 pieces in flight, which is 7 s. Near the end it offered its importers whatever they lacked, and they claimed [what was still in its queue](unreachable-devices.md#the-duplicates-of-a-sharer).
The confirmations alone prevent that, without a limit. The source offers fetchers only first copies while all of these hold:

| Condition | Why |
|---|---|
| Over 10 first copies are unconfirmed | Fewer drain in the time that an offer takes |
| The uplink has had a queue within 1 s | A fast sharer has room for duplicates. In a trace, 30% of the samples had no queue, with 200 pieces in flight |
| Confirmations arrive at over half their peak rate | Frozen importers must not hold it. The earlier attempt's 75% failed, probably because bursts put the peak 30% above the usual rate, as that trace shows |
| The file has over 75% of the uplink's rate | The queue may be that of other files. Without this, seed 1 of the simulated `peak-hour` had 2.80 against a test's limit of 2.7. It has 2.66 with it and 2.46 without any hold. The means of eight seeds are 1.89 to 1.94, so that may be chance |

## Only beside a player

The limit exists only while a peer plays, and then starts closed. A crowd without a player runs without it.

## Results of both

`dc6cc140` against the same with these changes, before the last condition above, which a single file always meets. They alternated on 32 cores, with several cases side by side on cores of their own. Cells have seeds 6001 to 6003.
In the runs of seed 6001 the host withheld a fifth of the cores' time, and the cases in brackets used over 80% of theirs.

| Measure | Before | After |
|---|---|---|
| `sharer-unreachable`: last | (1.24), 1.29, 1.32 | (**1.50**), 1.13, 1.22 |
| `switches`: last | (1.35), 1.33, 1.26 | (**1.81**), 1.23, 1.24 |
| `flat-sites`: last | (1.20), 1.15, 1.16 | (1.24), 1.15, 1.14 |
| `bench.playback` at 200 Mbit/s with 300 MB: longest stall, s | 1.04, 3.13, 1.84 | 0.22, 0.05, 0.24 |
| Viewers above 0.5 s | 9 of 9 | 0 of 9 |
| The rise of the crowd's p99 with viewers | 0.07, 0.04, 0.11 | 0.01, 0.03, 0.02 |

The brackets raise the question whether held duplicates cost a crowd that lacks processor time. One build ran with the hold off and on at the same time, on saturated cores, and without the condition on the queue:
`sharer-unreachable` had 2.39 and 2.24, and `frozen` 2.68 and 2.75. So no cost showed, in one run each. Two earlier pairs had shown a large one, but compared a build without LTO against one with it.

On 3 or 6 cores of a loaded host, with the new build without LTO:

| Case | Before | After |
|---|---|---|
| `sharer-unreachable`, seed 2 | | 1.13 |
| `sharer-restart-sealing`, seeds 2 to 4 | 1.38 to 1.43, with other seeds | 1.28, 1.18, 1.17 |
| The same with SIGTERM, seeds 1 to 3 | 1.29 to 1.34, with other seeds | 1.16, 1.19, 1.17 |
| `frozen`, seeds 2 to 4: the last of the others | 1.40, 1.47, 1.46 | **1.47, 1.52**, 1.44 |
| `firewalls`; `flat-sites` with half of the daemons at `8964bde` | | 1.23; 1.15 |

## The other changes

| Change | Simulated outcome |
|---|---|
| [Deferred peers get at most 30% of a fast fetcher's mesh window](deferred-share.patch) | `fast-2.5x` and `fast-majority` gain 0.03 to 0.04 from it alone. With the limit they go from 1.28 to 1.23, and from 1.25 to 1.16, on held-out seeds. A cap of 10% starved the slow machines that pass pieces between fast ones. [Real runs](#the-cap-on-deferred-peers) follow |
| [Upload windows between sites grow with the round trips of cold lanes](cold-lanes-and-busy-answers.patch) | Distant importers need 5 to 10 s to reach their rate, and two seeds of `fast-distant` went from 1.50 to 1.37. With four seeds and the limit, it was 1.37 without and 1.38 with it, so **it gains nothing** |
| Offers that an importer holds leave the source's window early | They idle a fast sharer's uplink for 3 s. But the loop is then even more open: `flat-sites` had 1.23 |
| [An importer that lags gets plain offers](lagging-importers.patch) instead of waiting for suggestions, which its relay cost denies it | The mean of `dozen-limited-pairs` went from 1.49 to 1.39, but narrow site links cost 2 to 5% |

### The cap on deferred peers

**It is not in use, since the real runs do not confirm it.** One build ran `fast-majority --unawaited standard` with the cap off and on. Cells have the last fast fetcher.

| Host | Off | On |
|---|---|---|
| 10 cores of the comparison above, seeds 6001 to 6003 | 1.24 while the host withheld time; two results were not captured | 1.20, 1.22, 1.18 |
| 6 cores, about 90% busy, seed 6001 | 1.29 | 1.20 |
| The same, saturated, seeds 6002 and 6003 | 2.65, 3.68 | 4.13, 4.83 |

`fast-2.5x` has one result, 1.23 without the cap, and the slow class was not measured. Three idle pairs of both cases would decide it.

## What remains

- `frozen` may have lost 0.03, which three runs cannot tell from noise.
- The sharer still sends 1.1 to 1.2 copies with its headers, and still queues seconds of pieces without a player.
- Why the limit costs `switches` was not traced. A crowd behind switches with a player pays that: 0.03 in the simulator.
