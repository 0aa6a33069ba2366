# Roles by outcome and by rate

## Problem

At `8964bde` every fetcher was an equal candidate for every role, and an importer lost its stripe only if messages queued on its link. A configured limit and a Wi-Fi cell cause no such queue,
so two limited machines made their site take 2.1 to 3.8 times the bound. A tenth of machines with ten times the rate finished with the slow ones, at 10 times their own bound.

The notation and the scale are those of [zones.md](zones.md). The fast class has a bound of 12 s there, of which the start of any crowd takes 2 s: its control, `fast-only`, has 1.17 / 1.22.

## Design

Three pieces of evidence decide who imports, each where the one before fails.

| Evidence | Who judges | Catches |
|---|---|---|
| The proven and the possible rate | The coordinator compares the fetchers | Fast and slow links |
| A fetcher's progress against its equals | The fetcher | A shared medium, a slow disk, another transfer |
| Which stripes lag, and whether links are idle | The other fetchers | A limit between sites, a bad path, a lie |

There is no fast class with a label. "Slower than" is a relation between two devices, so three or more generations of links need nothing further.
The interface's speed was not used as a prior: virtual interfaces all report 10 Gbit/s, and the rate of the previous transfer serves the same purpose.

## Steps

| Change | Case | Before | After |
|---|---|---|---|
| A fetcher with half its neighbours' pieces lowers its weight; an importer whose stripe lags resigns | Real daemons, seeds 1001 and 1002: `lan_rate_limit`; `wan_rate_limit`; the wired machines beside Wi-Fi. The last | 3.0 to 3.8; 2.1 to 2.5; 1.5 to 1.8 | 1.15 to 1.16; 1.15 to 1.16; 1.15 to 1.17 |
| The other fetchers report the lag instead, and a penalty lasts | `limit-wan`, the last of four seeds | 1.23 to 2.21 | 1.16 to 1.30 |
| Importers, neighbours and upload slots follow the rates (not measured apart; an earlier prototype needed all three) | `fast-10x` | 10 / 10.3 | 1.31 / 1.69 |
| A small lead earns a stripe, and a trial among fast peers | `fast-10x`; `fast-alone`. Mean of the last, six seeds | 1.59; 1.57 | 1.44; 1.46 |
| A fetcher takes first what faster neighbours can spare | The members of a Wi-Fi cell | 1.54 / 1.58 | 1.27 / 1.30 |
| An importer's need counts for all that it supplies | The studio in `homes`, whose importers lost every slot to 32 machines that import all stripes | 1.33 / 1.41 | 1.23 / 1.30 |
| A site that is behind exports each piece once | The same | 1.23 / 1.30 | 1.22 / 1.26 |
| An uplink that has proven its rate is not slow, and successors take from finished fast importers | Copies into each site in `fast-10x` | 1.7 | 1.1 |
| The rate of an importer that leaves its group idle is disregarded | A fetcher with a tenth of the uplink announces the highest rate; the bound is 60 s | 182 s | 61 to 74 s |
| The same | The only fast machine of a site has a `wan_rate_limit` | 3.9 to 4.6 | 1.07 / 1.10 |

## What failed, and wrong guesses

- **Resigning for 60 s after one slow sample** took two of four runs of `dozen-working-day` from 1.15 to 1.5 and 1.6. In a site of two, the cause was at the sender, and the other machine then had all eight stripes.
- **Resigning for 8 s** let the two limited machines of a site hand one stripe back and forth, since ties went to the lowest ID. A penalty now lasts.
- **Counting claimed pieces overstated a rate by 60%,** because a window of claims arrives at once. Equal machines then deferred each other. Only pieces that are both claimed and confirmed within a span count now.
- **A download shows no fast link.** Among slow neighbours a fast machine receives what they do. Its uploads show it, but only while their downlinks have room, which is the first second. One machine was found after 10 s. Hence the trials.
- **Deferring every slower peer starves those that cannot supply each other:** laptops with slow uplinks, relays, and the members of a Wi-Fi cell, whose pieces then crossed the medium twice.
  In `uneven-264`, deferring still improves the median from 1.16 to 1.13 and worsens the last laptop of two seeds (1.53 and 1.99 to 1.66 and 2.28). A margin of 1.8 instead of 1.5 did not clearly change that.
- **A fast machine took itself for a slow uplink** once only slow receivers were left. It then lost its stripes. On 120 separate machines, the fast ones of a distant site fell to the slow rate at the moment when the others finished, probably for this reason.
- **Leaving the claims from slower neighbours out of the window** gained nothing for two fast machines that wait for each other, and cost 0.03 elsewhere.
- **Devices of earlier releases prove no rate,** so the few new ones of a mixed site took all stripes that moved. That is the probable reason why such groups took 1.21 to 1.22 against 1.14, in single runs. They now share the stripes unless the rates differ.
- **The rule against idle groups costs about 4% behind a site link of a fifth of the node rate** (69 to 73 s; `8964bde` takes 75 s). Everyone is idle there, and moving stripes causes duplicates.

## Results

Simulated, on seeds 1000 to 1002. Cells have the range of the last machine; `8964bde` has seed 1000. [zones.md](zones.md#results) has generated studios.

| Case | `8964bde` | Now | The slow class, before and now |
|---|---|---|---|
| `fast-10x` | 10.29 | **1.30 to 1.41** | 1.12; 1.06 to 1.07 |
| The same at 20 and 200 Mbit/s, with a bound of 52 s | | 1.13 to 1.15 | |
| `fast-2.5x` | 2.61 | **1.24 to 1.28** | 1.13; 1.11 to 1.12 |
| `fast-alone` | 10.82 | **1.28 to 1.36** | 1.14; 1.10 |
| `fast-late`, the late ones | 9.04 | **1.20 to 1.43** | 1.09; 1.06 to 1.07 |
| `fast-majority` | 1.25 | **1.24 to 1.26** | 1.02; 1.03 to 1.04 |
| `limit-lan`; `limit-wan` | 3.68; 2.50 | 1.13 to 1.17; 1.15 to 1.20 | |
| `wifi`: the wired machines; the cell | 1.59; 1.44 | 1.09 to 1.11; 1.31 to 1.32 | |
| `homes`, the studio | 1.38 | **1.25 to 1.26** | |

The earlier scenarios of `bench.simulate`, as medians of seeds 1000 to 1004. The budget of site links is in these figures too. Fetchers send 4 to 31% more messages for each piece.

| Scenario | `8964bde` | Now |
|---|---|---|
| `small-uniform`; `small-slow`; `small-killed` | 1.11 / 1.13; 1.12 / 1.17; 1.11 / 1.14 | 1.11 / 1.13; 1.12 / 1.14; 1.11 / 1.13 |
| `small-uneven`, whose last ranges from 1.13 to 1.46 | 1.09 / 1.25 | 1.08 / **1.32** |
| `dozen-working-day`; `peak-hour` | 1.11 / 1.16; 1.32 / 1.85 | 1.12 / 1.15; 1.30 / 1.80 |
| `uneven-264` | 1.16 / 1.48 | 1.13 / 1.50 |

Real daemons on six cores that were at most 67% busy, one run each with seed 1001. Every output matched its source.

| Case | `8964bde` | Now |
|---|---|---|
| 30 equal fetchers in three sites | 1.15 to 1.16 | 1.13 / 1.15 |
| The same, with 90% of the devices at `8964bde` | 1.24 / 1.26 with all of them | 1.13 / 1.14 |
| A tenth ten times as fast, with a bound of 17 s | 7 to 10 | 1.18 / **1.39** |
| `lan_rate_limit`; `wan_rate_limit` | 2.1 to 3.8 | 1.12 / 1.14; 1.14 / 1.14 |
| The wired machines beside Wi-Fi; the cell | 1.5 to 1.8; 1.35 to 1.52 | 1.09 / 1.12; 1.27 / 1.30 |
| 32 homes at 14 Mbit/s: the studio; the homes | 1.25 / 1.28; 1.30 / 1.33 | 1.24 / **1.27**; 1.28 / **1.39** |
| Six wrong labels, at `b916a02`: the others; those six | 1.22 to 1.33; 1.60 to 1.75 | 1.18 / 1.19; 1.19 / **1.49** |

Only the second and the sixth row ran `8964bde` again; its other figures are from earlier runs with other seeds.

## What remains

[Long transfers](outcome-in-long-transfers.md) later replaced the weight that a fetcher gives itself.

- **The first transfer loses 2 to 3 s, and the last fast machine 2 s more.** With remembered rates, a second one gave 1.18 / 1.22 to 1.25.
- **Two fast machines alone in a distant site** finish at 1.8 to 2.0 in the simulated `machines-120`. Each needs half of the file from the other, and has two or three slots there. The credit of a peer follows the usual latency of the window, not that of the peer.
- **A fast majority gains nothing,** and stays at 1.24 to 1.26, near its control.
- **A member that overstates its rate** costs its site 10 s at each attempt, at growing intervals. Several that collude, and one that delivers just enough to keep the others busy, are not caught.
- **An importer with a slow disk** looks able until its page cache is full. `slow-disks` then has a tail of 1.2 to 1.4 for the others, against 1.2 to 1.6 at `8964bde`.
- **The studio among 32 homes** still exports three copies, and real daemons did not confirm its simulated gain.
- The processor time of the new bookkeeping was not measured in the daemon.
