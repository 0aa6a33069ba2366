# A limit on a source's pieces in flight

**None of this is in use,** because it costs `switches` 0.06 on real daemons. It is [a patch](source-flight-limit.patch), with two smaller changes.

## Problem

A source's upload slot is free once a lane takes the piece, so only the sum of the importers' windows bounds what is in flight. That is seconds of pieces. They overflow the uplink, arrive late and are sent twice.
A [fixed limit](playback.md) broke lossy paths, which need as many in flight.

## Design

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

These variants also shrank at a queue of the site's link. That delayed the sharer's own site beyond a test's limit in two of eight seeds, so the patch does not.

## Real daemons

The whole patch and the [rules for four traps](simulated-full-size.md#four-traps) against `9ce7e89e`, alternating on 32 cores that were at most 45% busy, with seeds 4001 to 4003. Cells have the last machine.

| Case | Before | With the patch |
|---|---|---|
| `flat-sites` | 1.15, 1.15, 1.19 | 1.15, 1.16, 1.14 |
| A sharer that accepts no connection | 1.45, 1.28, 1.24 | 1.30, 1.29, 1.30 |
| `switches` | 1.25, 1.26, 1.22 | **1.33, 1.29, 1.31** |
| `switches` with one build on another host, the limit off and on; seeds 4001 and 4003 | 1.23, 1.25 | **1.31, 1.30** |

So the limit itself is the cause, and the simulator does not show it: 1.35 without and 1.34 with it, over six seeds. The worst switch gets 2.5 to 3.1 copies instead of 1.7.
A guess is that pieces for importers behind congested switches take the slots of the others. The sharer's interface carried as many copies as before. The limit does [remove most stalls of playback](playback.md#with-an-adaptive-limit-at-the-source).

## The other changes

| Change | Simulated outcome |
|---|---|
| Deferred peers get at most 30% of a fast fetcher's mesh window. In the patch | `fast-2.5x` and `fast-majority` gain 0.03 to 0.04 from it alone. With the whole patch they go from 1.28 to 1.23, and from 1.25 to 1.16, on held-out seeds. A cap of 10% starved the slow machines that pass pieces between fast ones. It has no real run of these cases |
| Upload windows between sites grow with the round trips of cold lanes. In the patch | Distant importers need 5 to 10 s to reach their rate, and two seeds of `fast-distant` went from 1.50 to 1.37. With four seeds and the limit, it was 1.37 without and 1.38 with it, so **it gains nothing**. Remove it: it stayed only because seed 10 of `dozen-limited-pairs` has 1.88 with it and 1.94 without, against a test's limit of 1.9 |
| Offers that an importer holds leave the source's window early | They idle a fast sharer's uplink for 3 s. But the loop is then even more open: `flat-sites` had 1.23 |
| [An importer that lags gets plain offers](lagging-importers.patch) instead of waiting for suggestions, which its relay cost denies it | The mean of `dozen-limited-pairs` went from 1.49 to 1.39, but narrow site links cost 2 to 5% |

## What remains

Trace the limit on real `switches`. It could start only after the first seconds, in which zones are learned, or only beside a player. The cap on deferred peers can land alone once real daemons confirm it.
