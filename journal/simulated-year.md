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

## Cost

The aim was a minute or two for each seed, and it is missed. A release build without LTO takes 10.5 s for the first 12 days of 14 machines on
the busy 2-core machine, and more than 38 s for 25 days, so a year takes at least 5 to 10 minutes there. Curve arithmetic is 46% of that. The
likely remedy, untried: a holder need not unwrap the file key and sign the same receipt again for each poll, nor the requester verify it again.
