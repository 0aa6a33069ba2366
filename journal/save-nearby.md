# Save nearby, spread once

## Problem

Placement ranked a device by what it added to the holders, and never by what the transfer cost. At `8964bde`:

- `saved` took 11 times the LAN's bound beside an idle storage device, because the first replica had to add a site. The peak hour saved a third of its load.
- It took 9 to 11 times its bound on a replica that was in a crowd or had a rate limit, and once over 160 s. Only a replica that had all but stopped was replaced.
- Each byte crossed the WAN 1.9 times, and so did every repair. A new storage device received nothing.

## The policy

The order of *sets* of holders is unchanged: machines, two members, storage devices, sites. Holders with `8964bde` therefore agree on whose pin moves and which is
surplus, and the receipts for a release are the same. What changed is the choice among candidates. A pending share, and a file with one copy, put the cost of the
transfer before the role and the site. Everything else puts it after them. The existing move then spreads the file.

| Question | Choice | Rejected (reasoned, unless a figure is given) |
|---|---|---|
| How to estimate a cost | An order: has the file, not throttled, near, least loaded. Each reply carries the sender's report | A time from rates. No device knows the rate of a site link before it has used it |
| The learned rate | Breaks ties among workstations | A main term. It is the peak of the *last* transfer, so a storage device that has just received across a narrow link would look slow for ever |
| A slow replica | A challenger runs beside it, and the one that would finish later is cancelled | Replacing it outright: a slow sharer would start again and again |
| A busy storage device | The move waits for it, for up to 6 hours | Falling back to a remote workstation, from which the file moves again |
| Moves during a repair | They wait while the receiver or a storage holder repairs | The lowest traffic class alone, which still crosses sites meanwhile |
| A holder that is probably asleep | Location first. This is every laptop that closes at `saved` | A near copy, which would be moved and reread minutes later |
| `drain` | Location first, so storage devices hand over to each other: 1.8 links, as before (1.7) | The near path. Its files have two copies, so it would trade a storage pin for a laptop's, send each byte twice and use one link |
| All storage in one site | A third pin in another site, only on a device that sends a report | Any device: `8964bde` ends that pin as a surplus, and would be asked again |
| Balancing | A device above the mean gives to the emptiest, down to the mean | Weighted rendezvous hashing, which would undo every near save. Moving only the files that the old order would release: a third of the pins, too few for a large device |

### No third pin beside two storage devices in two sites

The sharer's pin still becomes cache. That cache gives the repair what a pin would: with it, 780 MB had their second copy again without any transfer. A pin instead would fill
each workstation up to its reserve with copies that a fetch cannot evict, and each would later need a new read of a storage device to end, where the release after the move
uses the read-back. In a mixed group it could not stay on `8964bde`. **This was reasoned, not built.** The price is that a file whose cache has been evicted has one source after a loss.

## Results

`bench.catalog`, `8964bde` against the placement of `6ebf500c`, three alternating runs on a host with 32 cores, all cases at once, with node links of 100 Mbit/s on tmpfs. Medians and ranges.

| Case | `8964bde` | Now |
|---|---|---|
| `ingest --peak-s 15`: idle `saved` over the LAN's bound | 10.8 (10.8–14.4) | 1.13 (1.11–1.14) |
| At the peak, p50; worst | 39 (37–41); 55 | 1.19 (1.19–1.20); 2.5 (1.6–2.6) |
| Mbit/s saved, of 140 | 39 (32–42) | 136 (133–136) |
| WAN copies | 1.27 (1.23–1.43) | 1.05 (1.05–1.05) |
| `storage_change destroy --file-count 60`: links; WAN copies | 1.57 (1.36–1.70); 1.02 | **1.50** (1.46–1.53); 0.001 |
| The same with `--keep-cache`: seconds from the loss; copies sent | 54 (51–59); 1.07 | 18 (18–25); 0.001 |
| `storage_change add --file-count 48` | Nothing in 60 s | 92% of its share in 39 s (38–40), with 0.96 of the share sent |
| `busy_replicas rate-limit --size-mb 32`, 12 shares: median; worst | 10.0; 10.1 | 1.12; 1.32 |
| `busy_replicas crowd --size-mb 32`, likewise | 1.14; 5.5 | 1.16; **6.0** |
| `busy_replicas none --size-mb 400`, 6 shares | 1.06 to 1.07 | 1.06 to 1.13 |

With unlimited links between the sites, the old release sent 1.9 WAN copies and the new one 1.03 (one run).

- **The repair's link count misses 1.8.** It counts until `at-risk` is empty, and pins are announced up to 10 s late, in a run of 40 s. Interface counters showed 1.9 to 2.3 busy links throughout a run
  with 1,340 MB and a few new shares, whose count was 1.73. Announcing the last pins at once would improve the figure and no repair, so it was not built.
- **The crowd case shows no gain.** The old ranking already avoided fetchers if an idle device was among its probes. The outliers of both were not traced. A device that only *serves* or relays a crowd reports no load.
- In the last row, a link of 100 Mbit/s looks slow, so each save has up to three trials. The second share also overlaps the first one's move. The two causes were not separated.

### Each change alone

| Change | Without | With | Method |
|---|---|---|---|
| Cost before location | 10.8 | 1.13 | Idle `saved`, above |
| Rate limits in the report | 10.0 | 1.12 | Above. Those saves end before a trial could |
| One trial | 10.6 for each slow first choice | The same in 2 of 4 shares | `busy_replicas slow-link`, one run: five of seven near devices have a tenth of the rate, and nothing has been learned |
| Three trials | | 4.9 in three shares, 10.6 in one | The same. The bound is 5 s and a trial takes about 6 |
| Any trial | 600 s | Under 66 s | `replica_that_proves_slow_is_replaced`, in simulated time, with a bound of 60 s |
| Waiting for busy and repairing storage devices | 36 copies across sites for 24 files; moves begin during a repair | 24; none | Two tests in `placement.rs` |
| Only the first of two movers acts | 24 copies for 12 files | The same | No gain in its test, where both get the same replies. It is kept for those that do not (reasoned) |

## What the loss of a site costs

A saved file is in one site for 10 s, plus one transfer across sites, plus the queue for that. If the site is destroyed then, the file is lost although it was `saved`. That is within the promise,
which covers one machine, but `8964bde` usually had two sites at `saved`.

| Load | Exposure |
|---|---|
| Idle | The second site follows about 11 s later than the old `saved` did (computed) |
| The scaled peak, with site links for 1 Gbit/s: 45 s of 140 Mbit/s into 60 | The last file had two sites 125 s after the peak (one run) |
| A real peak hour with such links (computed) | Each site takes in 2.3 Gbit/s and sends 1, so about 600 GB or 28 files are exposed at its end |
| With links of 10 Gbit/s (computed) | 50 shares an hour times 3 minutes: 2 or 3 files in each site |
| During the repair of a storage device | Its moves wait for up to 6 hours, and then go to workstations. So do those of new shares that it holds |

The old release would have lost more of those files, since its links carried more copies, but it called them `pending`, and their users still had the originals, in the same site.
`status FILE` and `at-risk` now name the files that are exposed.

## Wrong guesses and failures

- I took a challenger that was no faster for proof of a slow sharer. It was another slow device.
- Attempts that had only waited counted as failures, so after a repair the temporary pins stayed for minutes. The backoff now starts again when a pin becomes surplus.
- In the first balancer, a device whose files the new one already held gave them to a third that was above the mean: 55 transfers for 48 pins. Such targets now wait until a whole pass has found no other move.
- Of two storage devices in one site, the first in the file's order was to add the second site. If it ran `8964bde`, the other waited 6 hours. The mixed scenario found that.
- 51 tests chose their replica with a site label. Their helper now gives the near devices a rate limit.
- The change moved seed 4 of the fault simulator into a loop in which a project's sharer asked itself for a receipt.

## Simulated years

[Testing](../docs/testing.md#simulator-result) has the later runs of all sixteen on one commit. These earlier ones also ended without a lost file. The first five ran the placement of `72eafaa6`, and the others that of `d7e7a08e`. None has the three changes of [the second look](#a-second-look).

| Seeds | Rereads for each sealed byte | Other violations |
|---|---|---|
| 1, 42, 45, 2002, 2003 | 10.6, 12.4, 13.4, 13.6, 11.9. Seed 1 had 17.5 before | None |
| 0, 36, 40, 2001 | 18.3, 17.1, 12.7, 12.7 | `VolumeFull` on one machine of seed 36, not traced |
| 2004 to 2009 | 9.2, 11.9, 11.0, 12.5, 18.0, 14.8 | None |
| The studio, 1009, for 30 days | 3.7 | None |

Seeds 0 to 2,253 of the fault simulator lost no saved file, and seed 1740 showed [a bug](bugs/keys/pin-without-its-rekey-is-never-repaired.md). With its fix and the other two changes,
seeds 0 to 399 and 500 to 10,199 ran, before `adopt` and `discard` joined the simulator's operations.

Seed 7635 violated I11, through [an error of the check](second-reading-of-tests.md#seed-7635).

**The rereads are not halved.** Counters by cause, over 90 days of six seeds, show why. Of 5 to 10 bytes read for each sealed byte, 4.4 to 6 are the first read of a new pin, which no pin may skip, and up to
1.9 more are cached copies that become pins. Releases account for 0.4 to 2. Halving needs half as many pins, and these groups have an incident every six days. Saving nearby adds a pin in a site without storage, and so does the third pin beside
storage in one site. Two changes pull the other way, and were measured only together: a move waits 6 hours for an absent holder, and a release prefers a holder that has read its copy in the last day.

| Rereads in 90 days, by seed | 1 | 36 | 42 | 2001 | 2002 | 2003 |
|---|---|---|---|---|---|---|
| Before | 6.6 | 6.3 | 6.8 | 8.6 | 5.1 | 5.5 |
| Saving nearby and balancing | 11.8 | 4.9 | 7.1 | 8.0 | 6.2 | 6.9 |
| With those two changes | 7.9 | 6.7 | 6.8 | 6.1 | 10.5 | 5.0 |

Each build draws other incidents, and that noise exceeds every difference here.

**One check changed.** `SurplusPin` allows one further pin if all storage pins of a file are in one site and a pin is in another. Every other count and limit is the same.

## A second look

Someone who had not written the placement ran it on real daemons, and read the pins from the disks every 15 s. No file had fewer than two pins, and each was fetched intact at the end.

| Case, with 48 files on two storage devices | Result |
|---|---|
| Three are added at once, one with room for four files; eight files are retracted during the moves; a new one is drained and removed | 16 to 24 pins on each large device within 30 s. Afterwards the only device of its site has 36 of 80, as the order of sets demands |
| The same with `8964bde` on one storage device | It keeps all its pins, and the others share the rest |
| One is added; a source gets its disk from before the moves; the new one's store is deleted | Repaired within 15 s, near first. **The restored device gave away about ten more pins before its 15 surplus ones ended**, since those count as usage |

The fault test's new scenario `storage` passed five rounds with 105 faults, on two seeds.

The balancer moved one pin twice in a test, after an unrelated change had shifted the random numbers. While several devices give pins away, each one's mean is uncertain, and a device just below it was a target for the files
that the new device already had (inferred from the fix). Only the emptiest device, and those more than a tenth below the mean, are now targets.

**`saved` beside a crowd is mostly not a matter of placement.** On 500 machines, ten other shares took 2.7 times their bound at the median, and 25 times at worst. Eight of their sharers were fetching the cut, and their uplinks
served it too. A first replica has a quarter of that crowd's weight there, which alone allows a ratio of 5. The slowest sharer also served several other devices. Whether those were fetchers or
trials was not established. One more run of `busy_replicas crowd`, on a noisy host, gave 1.8 and 4.0. [The cause](saving-during-a-crowd.md#cause) was a weight of 1/64.

## What remains

- The crowd simulator still puts the replica in another site. [A patch](save-nearby-crowd-sim.patch) makes it choose a near one and adds the later copy. With it, two of twelve scenarios exceeded their limits on one seed:
  the last fetcher of `dozen-limited-pairs` (1.74 against 1.7) and the median of `peak-hour` (1.86 against 1.8). In `peak-hour` it is [the cost of the second transfer](simulated-full-size.md#what-remains).
- The studios `limit-lan` and `fast-10x` have not run again.
- Uploads and relaying should count as load in the report.
- The simulated year has no fault that destroys a site. It requires a second site only of a file whose requested pins are all on storage devices, or that can move to one.
- The copies of retracted files have their own order of candidates, without costs.
- A repair that lasts longer than 6 hours sends files to remote workstations, and later to storage devices again.
