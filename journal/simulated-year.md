# A simulated year

## Problem

Release 0.1.0 passed the fault simulator, and still lost saved files, undid removals and filled volumes in directed tests. That simulator runs
120 s with shortened delays, a volume that never fills and machines that always return. It also accepts any loss that follows a removal.

## Making a year affordable

An idle replica has four ticks and about two probes a second. All times below are CPU times of a debug build with the log, protocol and
simulator crates optimized, on a busy 2-core machine.

| Option | Result |
|---|---|
| Run every timer (measured, `--every-probe`) | 2.2 million events and 5.2 s for the first day of 6 machines. Extrapolated, a year of 20 machines takes about two hours |
| Jump all clocks over idle time (reasoned) | A gap between two ticks is how a replica detects a suspension, so every device would seem to sleep all year |
| Coarser ticks (reasoned) | The same threshold bounds the gain, and each tick still renews every subscription |
| Shorten `repair_delay` and the day (reasoned) | It no longer tests the defaults, and the fixed timeouts do not scale |
| Stop only the synchronizer's clock (chosen) | 59,000 events and 0.6 s a day for 14 machines over 60 days. The clocks ran for 0.34% of the time |

The chosen option costs one method and one field in `Replica`. The clocks stop only when the simulator has compared every log, sync state and
presence record with the truth, so the omitted probes could not have changed any of them. A fixed settling time was the first plan. It
would have frozen a stale `Unreachable` record, which normally expires in 45 s, for hours. What remains different: the failure detector
hears from fewer peers, and the gossip overlay does not rotate while the clocks stand.

The guess that idle probes would then still dominate was wrong. Curve arithmetic takes 37% of the CPU time; a replica signs a receipt for each
poll of a transfer, every 2 s.

## Design of the oracle

The first plan kept failures two weeks apart, so that any loss would be a violation. It cannot test a death during a partition, and a vacation
defeats it. The oracle instead counts the disks with a pin that were destroyed since the file last had all its pins. Deadlines count only the
time in which the product could have acted. Pins, free space and key holders come from the disks and from unwrapping with each machine's keys,
never from the announcements in the log.

## Result on 0.1.0

This is 06accbc with the commits ccb25e8, 9460540 and 3e203cd, which add only the simulator and the stopped clock. All runs are seed 1 with
`--machines 12`. The numbers are affected files or machines.

| Violation | 10 days, `--incident-days 1` | 60 days | First day in a run that was stopped after day 151 |
|---|---|---|---|
| `FileLost` | 0 | 0 | 144 (at least 3 files) |
| `RepairLate` | 2 | 2 | 20 |
| `CopyShortageUnreported` | 3 | 2 | 20 |
| `PinNotOnStorage` | 15 | 40 | 1 |
| `VolumeFull` | 0 | 4 | 51 |
| `SpaceHeldByCache` | 0 | 6 | 9 |
| `RemovalUndone` | 0 | 0 | 151 |
| `RetractionUndone` | 1 | 0 | none |
| `SavedShareHidden` | 4 | 1 | 17 |

The 60 days had 106 shares, 340 fetches of which 14 failed for space, 5 deaths and 7 removals. `KeyShortageUnreported`, `ShareNotSaved` and
`NotConverged` did not occur, so these runs do not show that those three checks can fail.

## Found in the restructured durability code

The first runs were several times slower than on 0.1.0, and the traces showed two loops that no check had asked about.

- A draining device without a reachable successor restarted its release every 25 s, and each attempt made the other holder reread its copy:
  63 rereads of one file in 25 minutes. `RepeatedReread` now checks this.
- A save, repair or release that found nobody never backed off: 28,000 requests around one partition of 4 hours, with 10 machines.

Both are fixed. On ab2c1c6, seeds 0 to 3 with `--machines 7 --days 12 --incident-days 1` have no violation in 47 saved shares, 13 deaths,
31 removals, 13 races and 7 uploads by removed devices. Repair transferred 984 GB and moves 2,346 GB, for 1,248 GB sealed. Holders reread
12,211 GB for receipts. These runs are too short to fill a volume.

## The first long runs

Violations began after day 70, once volumes had reached their reserve. The traces are of ab2c1c6 (seeds 0, 3, 8 and 9) and of 9f44990
(those and 32 to 47, stopped after 28 minutes, before any had finished).

| Violation and seeds | Cause | Change |
|---|---|---|
| `FileLost`: 3, 8, 32, 36, 41, 43 twice, 45 | Model. One holder died and the other was removed. In all eight traces, that machine offered its pin only to the first receiver, which refused it for its reserve. The daemon goes on to the next one | The model follows the daemon, including the end of a round after two receivers decline. `upload_skips_the_preferred_receivers_that_have_no_space` checks the daemon |
| `RepairLate`, `CopyShortageUnreported`: 0 | Product. A seeder pinned its copy and found no room for 15 s. It then counted the holder that had not answered, for 72 hours | The repair continues until it succeeds, and its device lists the file as at risk |
| `RepairLate` with only a cached copy: 8, 43, and 35 (not traced) | Product. The copy that a handover leaves is not seeded, and only three designated seeders ever pinned a cached copy | Any complete copy can become a pin, and none is evicted while the log lists no pin |
| `RepeatedReread`: 8 | Product. Each attempt of a release made one holder reread, although the release could not succeed. That the third holder was unreachable is inferred | After one attempt, the release only pings an unreachable holder |
| `RepairLate`, `CopyShortageUnreported`: 32 | Oracle. A repair ended and its new holder died 8 minutes later, between two samples, so the first deadline stayed | Pins are also sampled before each disk loss. That resets the failure count too, which makes `FileLost` stricter |
| `ShareNotSaved`: 0, and 43 (not traced) | Oracle. Every machine that answered lacked space, except one that was draining | A draining machine has no room, and `ReplicaWhileDraining` checks that it refuses |
| `SavedShareHidden`: 9, 35, 47 | Oracle, by reading. A machine had the `Offer` and the sharer's removal, but not yet the `Share` | Accepted only while it lacks the `Share`, has no `Abandon` and has never shown the file as live |

The last change makes the check looser. Until the `Share` arrives, a fetch on that machine exits with 6, whereas it would wait for an
offered file. The alternative (reasoned) is to keep a removed device's offer open, but most of those never complete, so a fetch would wait for ever.

The first guess for `FileLost` was that a rescued copy had been evicted before anybody pinned it. That was possible, and is fixed, but no trace
shows it. Letting all seeders pin at once (reasoned) would turn one lost pin of a popular file into hundreds of pins, each released only after
rereads. They act 10 s apart instead, and each pings the holders only at its turn, so a crowd causes no burst of dials.

The knowledge that a holder did not answer a repair is lost in a restart, after which the ordinary delay applies.

## The first full years

With those changes, 19 seeds of 95821fb had no violation in their first 78 to 183 days. That was misleading: at c1ebd08 the first violation of
seeds 32 to 47 came on day 193. [test-coverage.md](test-coverage.md#simulator-runs) has the counts.

- **`FileLost`, seed 40, is a fault of the product.** The error in the model had hidden it. Two removed machines offered files of 19 and 37 GB to
  six devices in each round, and all refused, to keep margins of 225 GB to 1.8 TB. An upload may now use half of the reserve, and is pinned at once, since
  cache inside the reserve is evicted. A pin only for a copy inside the reserve was the first version; a later upload could then evict an earlier one.
  No year has been replayed with this fix, and a group that fills that half too still refuses. Seed 36 has the same message and was not traced.
- **`PinNotOnStorage`, seed 45, is an overload, and is not fixed.** A partition of 6.5 hours made one side replace the pins of two storage devices.
  Each release of a surplus pin then demanded rereads from both. A requester gives up after the time that 50 MB/s needs and starts its next file, but
  the reread continues. About 14 hours after the heal, one excerpt of the trace has them rereading 122 and 83 files, with 91,451 `Verifying` replies and 71 `Pinned`.
  The daemon queues rereads where the model shares the disk among them, but its queue would cause the same timeouts (reasoned). The likely remedy,
  untried: refuse a `Reread` as busy beyond a few outstanding ones. Seeds 33, 38 and 42 have the same message; their cause was not examined.
- **`CopyShortageUnreported`, seed 35, is probably the oracle.** A laptop removed a member during a partition. The founder later repaired onto that member's
  workstation, and repaired again in the second in which the laptop next answered. The oracle counts a removal from its signing. The check is unchanged.

## A stricter oracle

A review of 3583b36 found that the oracle excused every loss to two failures, once 59 hours apart, and paused all deadlines while any replica received bytes.

| Check | Options | Chosen |
|---|---|---|
| Deadlines | No pause at all fails any product: a storage device's 3 TB need 21 hours at 40 MB/s. A pause for the file's own transfer fails any product with a queue (both reasoned) | A fixed allowance from the bytes that became due together. The old limit on idle time stays, so nothing that failed before passes |
| Failures a day apart | Count only the time in which the holder was awake | Count all time. That showed at once that one storage device and one laptop are not enough, so such files keep three pins too |
| Corruption | One bad piece, which two damaged holders can repair between them | The whole copy, which is simpler and worse |

On 3583b36 the new oracle found three losses to failures 24 and 90 hours apart (seeds 40 and 100), and 23 bytes reread for each sealed byte in the one
year without another violation (seed 103). The studio's month was stopped after 3 days and 8 minutes.

Some new checks were wrong at first. Each now waits for something that the product cannot know or do earlier.

| Check | False report | Correction |
|---|---|---|
| `SpareCopyMissing` | 24 hours after a laptop's death, which is noticed after 72; on a machine that had just given its room to required pins | It waits for the holder's delay, and needs a week of room |
| `RepairLate`, `CopyShortageUnreported` | A removal that only sleeping laptops knew, as in seed 35 above | A pin counts while the holder's log shows its device as current |
| `RetractionUndone`, `RemovalUndone` | A waking laptop received a rejection before the preserved share, or before the founder's repeated removal | Those files and machines are checked in the founder's log. In between, the machine must get no keys |
| `FileLost` | A release had left one intact and one corrupt pin, and the corruption was forgotten as a failure | It counts until it is repaired |

## What the stricter years found

Traffic is in bytes for each sealed byte, over 12 to 16 seeds that ran for 60 to 365 days. The steps were not measured one by one.

| Product | Spare pins | Moves | Rereads |
|---|---|---|---|
| Three pins, a repair queue, and the old rereads | With the moves, 2.5 to 4.3 | | 14 to 38 |
| One reread for each release, and one for each takeover | 1.2 to 4 | 2 to 4.5 | 6 to 13 |
| No reread on arrival; spare pins give way to required ones | 1.5 to 16 | 5 to 17 | 11 to 60 |
| The first five changes below, relying on any earlier read | 1.6 to 8 | 4 to 11 | 2.4 to 11 |

| Finding | Cause | Change |
|---|---|---|
| One file was reread 49 times a day | A device took over a pin that it was displacing, released it at once, and was asked again | It refuses |
| Each partition made up to four surplus pins of each file | Each side restored three pins | A spare pin waits 12 hours for an absent holder |
| Pins went to a small laptop and left again | It was the only machine of a third site | No move improves only the spare |
| A year of a full group would have taken over an hour | Millions of probes a week, each refused with a signed receipt | `RefusalHistory`; no receipt without a pin, except for a save |
| A share stayed pending for 5 hours | Its replica shared a link with 30 repairs | A slow save closes its device to further replicas |
| A file was lost after both storage devices died an hour apart | Its last copy was cache on a removed machine, which offered only pins | It offers cache too |
| Spare pins took up to 8 bytes for each sealed byte in full groups | By reading: one request without room displaced spares on every device, and they returned 10 minutes later | No spare pin for a week after a release for space |
| A dead workstation counted for 72 hours instead of 6 | Reports travel along the overlay, which does not cross sites | Some reports cross sites |
| Two holders each placed a spare | The second waited 10 s, and a transfer takes minutes | It waits 2 hours |
| Three files were lost with a removed machine | Model: it paused for up to 10 minutes after each upload, and always at the rate between sites | It follows the daemon. Spare pins also give way to an upload |

## Rereads

The limit of 3 bytes reread for each sealed byte came from a year without corruption, spare pins or a read for each release. The number of releases alone
exceeds it. Each file moves once to the storage devices; about 20 partitions a year outlast a storage device's hour, and each makes a surplus pin of every
live file, which are about 12% of the year's bytes: 3.4 in all (reasoned). In a full group, each growth of a user's files adds releases.

| A background release needs | Seed 45 | Seed 106 with 10% corrupt copies | Verdict |
|---|---|---|---|
| A new read of one remaining copy | 16.2 after 360 days | 9.6 after 246 days; one file lost to corruption and a death | Too costly |
| One remaining copy that was read at any time | 3.3 | 3.5; two files lost to corruption; no release left only corrupt pins, of 1,129 corrupt copies | Rejected by a second reading: a release can delete the last intact copy, and the oracle had been changed to allow that |
| The same, and no read if three pins remain | Not run | | Rejected with it |
| **A read of the last day for a move or a surplus pin, and a new one if the copy is deleted** | [test-coverage.md](test-coverage.md#simulator-runs) | | Chosen: a loss outranks the budget |

The second row is the commit "Let a background release rely on an earlier read of the drive". It missed the limit too in five of seven complete years (2.4 to 4.8).

## Cost

The guess that curve arithmetic was the main cost held only in part. Verifying each entry once for all machines removed most of it, and a third of the rest was
removed machines that verified the same proof of removal at each dial: 25 days of seed 101 went from 34 s to 17 s with that and without debug assertions. What remains
is the product's own background work. A fifth of that was `memcmp` in comparisons of IDs, and a studio's day went from about 90 s to 20 s when those were inlined
and long transfers no longer woke their collection twice a second (measured together with fewer duplicate replicas, on a machine with varying load).

## Complete years with the stricter oracle

Each change moves every later event, so each round of 15 years was a new sample, and found one or two further faults. There were eight rounds.

| Finding | Cause | Change |
|---|---|---|
| `MessageLoop`, most seeds | A device answered a query with `Available`, refused the takeover, and was chosen again at the next probe. Each choice restarted the search's timeout | It is asked once in each collection. The first fix covered only background releases, and `drain` then looped in the same way |
| `RepeatedReread`, seed 1007 | A displaced spare pin looked for a successor while a holder slept, and displaced further spares to make room. It went round four machines | A displaced pin takes no successor, and a spare pin's release displaces nothing |
| `RepairLate`, seed 1008 | The log listed two dead holders beside a rescued copy, so the file seemed to have its three pins | A rescue pings the other holders, and repairs if too few answer |
| `RepairLate`, seed 36: one copy for 11 hours | A repair began while every device was excluded as full or silent. It never ends by itself, and its exclusions were computed only at its start | They are renewed at each tick. This was found from the trace and by reading |
| `RemovalUndone`, seed 1004 | By reading: a `Reject` voided a suspension that it was to keep, and could arrive before the new removal | A kept suspension stays as a restriction |
| `PinNotOnStorage`, seed 1007 | Only the holder that is replaced adds a storage device, and it was dead | Any other does after 6 hours |
| `FileLost`, seed 1000, three files | Repairs had filled every device to half of its reserve, where rescue stopped too, with 1.4 TB free | A file's only copy may use all but 2% |
| `SpaceHeldByCache`, seed 36 | Probably the pieces of a failed fetch; the fault test showed the same | They give way to other data |
| `RepairLate` with a full link, seeds 36 and 45 | Repairs of files whose holders were only asleep took the same slots | Those stop at 8 fetches of a device |

Four reports were errors of the oracle. A second reading found two of my corrections too lenient, and they were tightened.

| Check | False report | Correction |
|---|---|---|
| `RemovalUndone` | A joiner had an admission before the entries that made it valid, and had seen no removal | While it syncs, only a removal or a suspension counts as seen |
| `SavedShareHidden` | A rejection also voids the share, if that is unconfirmed | Its copies are then not checked, as for any rejected share. That hides faults of `restore`, which only the fault test runs |
| `VolumeFull` | No device had room, so the only way to free space was to lose a copy | The deadline counts only while a copy could leave |
| `RepairLate` | The link was full of repairs that were not due yet | The bytes that those really moved are allowed for |

**The limit of 3 rereads is still missed in every small group,** with 3.4 to 8. These groups lose about 75 machines a year, and many are full, so each sealed
byte gets 7 to 12 pins, and nearly all of those end with one read. Reaching the limit would take a release without a read, which was rejected above. At a studio's load it is 1.3.

## A full volume behind blocked pins

Seed 1004 had `VolumeFull` on day 283. A workstation with 529 GB of pins selected only the oldest ones that covered its shortage, and those found no successor
in its side of a partition. In the trace's last 8 hours it asks about the same files up to 420 times each, and never about some 20 others that both reachable
workstations had also fetched. A pin whose release has failed now stays selected but does not count, so the selection grows until some pins leave.
Ranking spare pins first (reasoned) would miss a small file behind a large one that fits nowhere.

The change costs probes in full groups. Requests in a year, before and after, in millions: 9.3 and 9.3 (seed 0), 6.2 and 9.4 (1004), 3.9 and 2.1 (1), 1.1 and 1.8 (1001).
Seed 1008 had 3.9 in its year, and then 14.9 by day 298. The later years have other events, so seed 1004 without `VolumeFull` proves little; the regression test is the evidence.

## Two more attempts at the rereads

In the first 39 to 77 days of five seeds, moves and surplus pins caused about 50 to 80% of the rereads, and repairs that pinned a cached copy 13 to 32%.
Most were the file's first reread in a day, so a shared read has little to save. Commit `8d63e97` has both attempts. Each ran alone.

| Bytes reread for each sealed byte, by seed | 0 | 1 | 1001 | 1002 | 1003 | 1006 |
|---|---|---|---|---|---|---|
| Before the previous section's change | 6.4 | 7.2 | 5.6 | 4.9 | 4.3 | 9.6 |
| With it | 6.2 | 6.5 | 6.2 | 7.5 | 3.5 | 8.9 |
| A release prefers an old holder to the new one, so that two moves share a read | | 6.4 | 8.5 | 6.0 | 3.5 | |
| A spare pin leaves a quarter more than the reserve, instead of an eighth | 6.4 | 4.2 | 7.4 | 5.8 | 6.0 | 7.9 |

Neither gains more than the variation between two samples of one seed, so both were removed. The second left the spare traffic of seed 0 at 5.6 (5.3 without it),
and had `SpareCopyMissing` in seeds 0 and 1008. Untried: a repair that pins a cached copy without reading it, which would count a decayed copy as a repair.

One of those years (seed 2, day 240, with the second attempt) had `SurplusPin` for 52 files, **which is not fixed**. A new storage device attracted 4.9 TB of moves.
In the one history that was read, a holder refused the release because it had not yet seen the new pin, and the release was not repeated for 34 hours.
By reading, a second attempt queues behind every move that has not been tried, and the two share 2 slots.

## The sixteen runs at `b1c3ca0`

Surplus pins now have a queue of their own, and no run had `SurplusPin` or `VolumeFull`. Rereads were 3.7 to 11.0 (median 5.8), so the short run of the test suite, which gives 3.6, no longer applies that limit.

`SpareCopyMissing` remains. In seed 2007 the file got its spare pin after 15 hours, on a device that was removed minutes later. The check did not sample that pin, and the holders
made no new attempt in the next 15 hours. In seed 36, which was not traced, the holders were never idle and spent half of two days on other transfers. Every one of those files kept two copies.
