# Fault testing of real daemons

## Problem

Editors delete their original after reading `saved`. The simulator runs the state machines, but not the daemon's
threads, sockets, system calls or command line. A second test has to drive real processes, and must not take the
product's word for what is on its disks. `faulttest/` was written by a model that wrote no product code, from the list in
`faulttest/PROMISES.md`.

## Decisions

Options are reasoned unless a measurement is given.

| Question | Chosen | Rejected |
|---|---|---|
| Power loss | One ext4 loop image per node, stopped with `EXT4_IOC_SHUTDOWN` and no log flush. Measured: `mkfs` 22 ms, `mount` 32 ms. A control file proves each loss | SIGKILL keeps the page cache. `LD_PRELOAD` does not see rustix's raw system calls. The test kernel has no device mapper |
| Partitions | `ip rule ... blackhole` per pair on the routers: silent, one-way if needed, and selectable by port | nftables is one more dependency. A rule on the sender returns an error at once, which is easier to handle than silence |
| Counting copies | Read the stores, and require committed copies with equal hashes | A fetch succeeds with one copy, so it reveals an early `saved` or release only if the other copy then happens to be destroyed |
| Never destroying the last copy | One machine loses data per round, and the repair must finish within 120 s | Skipping a fault when its target has the last copy would hide exactly the bug that left one copy |
| Time to identical lists | New requests stop at the heal; requests in flight and repairs continue. The figure includes the polling, so it is an upper bound | Under continuous writes, correct nodes need never be identical at one instant |

## Runs

All on 2 cores shared with compilers, with debug builds, so the times say little about the product.

| Daemons | Seed | Duration | Faults | Saved shares | Identical lists after a heal | Result |
|---|---|---|---|---|---|---|
| 6 | 1 | 121 s | 21 | 37 | max 10.9 s | Passed |
| 6 | 2 | 147 s | 24 | 54 | max 2.2 s | Aborted by a bug in the tool (below) |
| 6 | 2 | 619 s | 129, of every kind | 187 | median 2.4 s, max 4.4 s; one partition of 191 s | Passed. All 54 control files reverted |
| 36 | 1 | Stopped at 330 s | 46 | 84 | 60.7 s | Failed (below). Load average 77 |
| 6 | 1 | 108 s | 32 | 73 | max 4.4 s | Passed, with the binary of the failed run |

## Product violations

- **A fetch that timed out still published its output** (`partial_outputs`, 5 times with 36 daemons). The command exited
  3, in one case with "timed out at 16.4 kB of 16.4 kB", and a file was at the path. In the code, the timeout drops the
  fetch's future, which does not stop the blocking task that publishes. The 6-daemon runs never hit that interval; the
  overloaded host widened it. An overloaded run is therefore worth keeping for its safety checks.
- **Convergence took 60.7 s** in the same run: 49 s to equal digests, then 12 s for the remaining queries. One `status`
  sweep took up to 5.6 s, and the round's 25 s of faults took about 100 s. CPU starvation is the likely cause, but this
  run cannot show that. The limit was not changed.

## The checks can fail

Each check has a synthetic history that fails it. One bug was also planted in the real daemon: a launcher with a seccomp
filter made `fsync`, `fdatasync` and `syncfs` return 0 without effect, so every receipt preceded its sync. With seed 1,
which passes on the same binary without the filter, two rounds gave 61 `copy_counts`, 20 `entry_counts` and 11
`output_directories` violations, among others. After the first round, with one power loss on one machine, the damaged
outputs were caught but `copy_counts` had not fired; it did when the whole group lost power. The audit counts cached
copies too, so a popular file can hide the loss of a pinned one.

## Mistakes in the tool

- After one power loss, the remounted volume returned `EIO`. The kernel log had no unmount of it. Creating another mount
  namespace beside a mounted volume reproduced this: its copy of the mount keeps the shut-down file system alive. The
  tool now mounts in a private namespace.
- A paused daemon died of SIGHUP when the shell that had started the tool in the background exited, and was reported as a
  crash. Daemons now run in their own sessions.
- The first version restarted a device after its clone was gone, on the guess that it would otherwise never issue
  receipts again. The product promises to recover by itself, so the restart was removed.

## Directories, jobs, crowds and storage commands

The first workload had single files, foreground fetches, one admin and one device per member. Ten checks were added for
the rest. The new clients and faults have their own random generators: the earlier faults of seed 1 are unchanged, which
was compared for 40 rounds. A round takes longer, so 30 minutes now hold 24 rounds.

| Question | Chosen | Rejected |
|---|---|---|
| Comparing directories | The tool builds the packed stream from the specification, for the source and for the output. `b3sum` of it must equal `digest` | Comparing file contents alone misses times, links and empty directories |
| The lifetime of a subscription | One round | A rule that an old disk restores legitimately fetches files again, so "exactly once" could not be checked |
| The peak of a crowd | Poll `transfers` on the machines that will fail, and record their progress | A fixed delay gives no evidence that anything was interrupted |
| Which machines fail at the peak | Those with no other fault in that interval | Random ones would wait for, or delay, the scheduled faults |

| Code | Daemons | Seed | Duration | Faults | Saved shares | Slowest convergence | Result on 16 cores |
|---|---|---|---|---|---|---|---|
| `ccd6be6` | 36 | 1 | 678 s | 404 | 1,144 | 6.0 s | Passed |
| Near `7a000ac` | 36; 10 | 2; 3 | 675; 524 s | 404; 169 | 1,115; 512 | 9.3; 4.2 s | Both passed, side by side |
| `c007782` | 36; 12 | 4; 5 | 431; 567 s | 223; 175 | 680; 650 | 11.1; 3.7 s | Both passed, side by side |

Mistakes in the extension:

- The first trial interrupted no fetcher: the only victim had an 8 MB quota, which the file exceeded. `crowds` reported
  that. Victims now have space for the file.
- Crowds started up to 19 s late. Python wrote the source to `b3sum` through a pipe in 4 KiB blocks, each waiting for the
  interpreter lock. It now passes a memory file.
- Until `c007782`, no run had a file above 64 MiB. Smaller files never use lanes, which carry every real cut, so all
  earlier runs missed that path. Every third crowd now has about 70 MB.
- The exemption for "quota" in an error also matched the message of a full volume. It now needs "exceeds the quota".

Two existing parts changed, and a model that had not written them checked both. `remove` has `--force`, because the
product now refuses to remove the only holder of a pending share. A staging directory may remain on a machine whose store
was destroyed, because the store has the record from which it would be removed.

With `fsync` disabled as above, a run of one round and one power loss lost an acknowledged job, which `queued_jobs`
reported. A run of two rounds failed seven older checks and was interrupted before it reached the jobs. The other new
checks have failed only on synthetic histories.

Two defects of the job queue were found in logs and by reading. No run has triggered them, and `dc10087` fixes both:

- A job's result that cannot be written on a full disk is not written later. If the user deletes that output, the next
  start fetches it again.
- If the daemon crashes between publishing an output and recording that, `jobs cancel` just after the restart can report
  the job as cancelled although its output exists.

## Long runs

36 daemons on 32 cores, seed 1.

| Commit | Duration | Faults | Saved shares | Longest partition | Slowest convergence | Result |
|---|---|---|---|---|---|---|
| `e274db2` | 877 s | 621 | 1,527 | 186 s | 5.9 s | Stopped before its final verification, with no violation until then |
| `7002056` | 1,950 s | 1,266 | 3,233 | 195 s | 5.3 s | Passed, with 408 power losses |
| `d496aba` | 962 s | 636 | 1,577 | 188 s | 5.5 s | Passed |
| `583c8ba` | 1,993 s | 1,211 | 2,952 | Over 180 s | 19.5 s | Passed, with the extended workload |
| `dc10087` | 1,896 s | 929 | 1,862 | 188 s | 14.4 s | Passed |
| `f14b479` | 2,051 s | 1,211 | 2,869 | 193 s | 11.1 s | **Failed**: one violation of `job_outputs` (below) |
| `1d92fb3` | 1,890 s | 1,005 | 2,202 | 190 s | 10.5 s | Passed |
| `70eddb1` | 2,068 s | 1,038 | 2,299 | 188 s | 17.6 s | **Failed**: [one saved file was lost](#two-handovers-to-a-device-and-its-clone) |
| `97ba9ee` | 2,087 s | 1,211 | 2,790 | 195 s | 20.4 s | Passed |
| `74971e0` | 2,043 s | 1,211 | 2,873 | 196 s | 19.2 s | Passed |
| `7c80a14` | 2,105 s | 1,211 | 2,869 | 197 s | 17.3 s | Passed |

On `583c8ba`, the extended workload had a slowest convergence that
is more than three times as long. In that round no daemon was `ready` at the heal, and the crowd's file was a large
one. File counts were equal from 2.5 s on, but index digests differed until 18 s. The likely cause is that resumed fetches
kept changing the seeder lists; the history does not separate that from propagation.

10,000 simulator seeds gave 10 violations at `7002056`: seven from product bugs that stalled a share, a repair or a fetch, and
three from a wrong check. At `d496aba` they give one, seed 2371, a duplicate pin ID, which led to the counting rule of
[receipts-and-pins.md](receipts-and-pins.md). At `514c61b`, `583c8ba` and `f14b479` they give none. A change of the protocol
changes every seed's schedule, so the scenario of seed 2371 is kept as a replica test.

## A completed job that ran again

The run on `f14b479` had one violation among 8,120 outputs of jobs, and passed the other 32 checks. No data was lost and no byte
was wrong. The history and the daemon's log give the sequence:

1. A subscription's job published its output on a nearly full disk, and could not write its result.
2. `jobs` listed it as `completed`, from memory, and the client deleted the output.
3. The machine lost power within a second. After the restart the job was still `queued`, and wrote the file again.

`dc10087` had been thought to fix this by repeating the write. That only shortened the interval: the queue still reported a state
that was not on disk. The earlier run on that code passed, and the second review read it and missed the defect. Since `1d92fb3`, a
job is listed as `running` until its completion is on disk. The checker is unchanged. Since the sequence is this rare, a passing
run says little about the fix; its evidence is the unit test.

The violation was in the history 17 minutes before the run ended. Checks of the partial history were read only for their first
lines, which were the expected reports about the unfinished round, so it was noticed only at the end.

## Two handovers to a device and its clone

The run on `70eddb1` lost one saved file. That caused seven violations of `copy_counts`, `repairs` and `availability`; the
other 30 checks passed.

| Time (s) | Event |
|---|---|
| 1,686 | A clone of node 9 starts. A partition puts holder 3 with node 9, and holder 27 with the clone |
| 1,688 | Both holders run `unseed` |
| 1,692; 1,696 | `gc` on 27 and on 3 deletes the file, according to the sums of freed bytes |
| 1,699 | The clone is discarded |
| 1,705 | `corrupt_store` deletes the copy on node 9, which had none at 1,672. The partition heals 3 s later |

The history does not record the clone's store, so its takeover is inferred. Four daemons on the loopback interface reproduced
both handovers. A successor prevents a second takeover only through its own pin record, which a clone lacks, and a releaser
does not ask the other holder. So both pins moved to one device ID, against I11. With only the clone discarded, the
reproduction repaired the file. The loss needed the second fault, and the tool counts a device and its clone as one machine.

Since `7b8c602`, a handover needs fresh receipts from two device IDs, one of them for the takeover. So that concurrent releasers
can finish, a releaser confirms its pin to devices of higher affinity and then draws a new nonce. A review of that commit
found three defects, and its fault run was stopped after a minute. `97ba9ee` fixes them:

| Defect | Fix |
|---|---|
| With three copies, another releaser or a save could count a releaser beside its successor. The handover then left two pins. The simulator confirmed this | Confirming the pin voids the takeover |
| A release that paused forgot its takeover, and could not end if the other pins belonged to one member | After a takeover, N pins of one member suffice |
| A request for a pinned file with an unresolved epoch restarted the round in an infinite loop | Only a receipt for the pin restarts the round, and it closes the request |

At that commit, a releaser that lost its takeover receipt kept its pin until it found another successor or N pins of two members.
A [later rule](receipts-and-pins.md#when-one-members-pins-suffice) ends that wait. The checker, the workload and the seed are unchanged.

The run on `97ba9ee` passed all 33 checks, with four cloned disks, and 10,000 simulator seeds pass. Earlier runs passed with the
defect too, so the evidence for the fixes is the regression tests in `handover.rs`, which fail on `70eddb1` and `7b8c602`.

Its slowest convergence, 20.4 s, was no stuck daemon: new index digests kept appearing until 1.1 s before all were equal. The whole group
had lost power 3 s before that heal, and one machine's quota had just been lowered, so the writes were probably repairs and handovers.

## What the checker missed

Another model checked the history of `74971e0` with its own script. The final verification had skipped four saved files whose `retract` had
failed, so it now fetches every such file that is still listed. The logs also had 87 warnings of damage on machines without a recent destructive fault,
about 70 of them at a `gc`. An upload that fails because the daemon deleted the copy is no longer logged as damage.
The run of `7c80a14` had no such warning, and fetched all 738 saved files that were still listed.

## The descriptor test

It had been cut from 2,000 files to 400, on the guess that the product was too slow. At 2,000 it takes 29 CPU seconds in
a debug build, with a flat profile whose largest entry is the kernel's disk submission (7%). On two cores shared with
compilers it took 76 and 116 s, and passed without any change for speed.

Beside a live peer, 2,000 shares that could not be saved used 31% of a core, because each was evaluated twice a second.
With a 4 s tick while no request is in progress they use 16% (debug build, one run each, status polling included).

## Removals, absences and small volumes

Directed tests broke 0.1.0 where the random rounds had passed. Those rounds rarely raced a removal with its target's entries,
compared lists only with the previous heal, so a pause within a round could not fail, and gave each machine 3 GB.

| Question | Chosen | Rejected |
|---|---|---|
| Where the new cases run | A second scenario, `turnover`, with the same clients and checker | Small volumes in the random rounds would need exemptions in the checks of crowds and jobs, and would change each seed's schedule |
| Whether the group accepted a removed device's entry | The remaining devices' own `list` and `members` | `is_propagated` is the product's claim, and may refer to a device that is removed too |
| What a returning device must know | Two changes that every running device has listed | `saved` alone: the device may reconcile with a peer that lacks the entry |
| Whether cache held the missing space | The copies that a following `gc` deletes, on a machine with one client | The store does not show which copy is pinned |

Three exemptions ended with the caveats behind them: the old list of an isolated device, its fetch of a retracted file, and a saved share
that is hidden until `restore`. One is new: a device that logged a removed device's upload may seed that file. Each daemon now has its own
`machine`, and the random scenario removes a device with `--keep-admitted`, which is what `--device` meant before.

The first runs, on `ab2c1c6`, shared 32 cores for about 7 minutes: `turnover` with seeds 1 to 6, and `random` with 36 daemons. Only
seed 3 passed. None lost a file, and the lowest free space was 2.0%.

| Runs | Violation | Cause | Change |
|---|---|---|---|
| Seeds 2, 4, 5, 6 | Saved shares were hidden and retractions undone, unreported | After the removal of a member, `reject --device` also rejected that device's sibling | Fixed in the product by `281c7e9`. `decisions` now checks this directly |
| Seeds 1, 4, 6 | A file was not listed 2 s after `reject`; pins outlived `confirm` | The tool assumed that equal digests show every unconfirmed entry. A device's retraction of its own file appears only when a holder republishes the share, 3 s or more later | The tool still decides at once, but waits 8 s before it reads the lists, and confirms late arrivals at the end |
| `random` | 249 wrong outputs of subscriptions | A subscribed directory now has the mtime of its share, as documented | That one time is compared with the `share` call, by `output_times` |

Later runs had 8 cores for the 36 daemons, and 8 for five `turnover` seeds together.

| Commit | Runs | Violation | Cause and change |
|---|---|---|---|
| `9f44990` | Seeds 2, 4, 5 | None | |
| `9f44990`; `7d8768d` | Seeds 1, 6; seed 10 | `reject` brought back files whose retraction all members had agreed on | Confirming a suspension dropped its target's earlier retractions. Fixed in the product |
| `9f44990` | `random`, seed 1 | 3 outputs had a wrong mtime, each on a machine that had lost power | The mtime was set after the job's record, and not synced. `e013701` syncs it, and for a file does so first |
| `9f44990` | The same run | A retracted file had one copy after 6 s | Its other holder's disk was full, which now ends the grace period. `copy_counts` accepts that only for a machine that had the copy and was then filled |
| `7d8768d` | Seed 8; `random`, seed 2 | None | |
| `7d8768d` | Seeds 7, 9 | `seed` on an emptied, cut-off device said that a file is not in the index | The route proceeded without the group. Fixed by `dc38e2e` |
| `7d8768d` | Seed 11 | `share` succeeded on a restarted, cut-off device | The check followed a sentence that the manual had replaced: such a share is allowed and stays pending. It is no longer checked |

A partly filled disk had 18 MB free, just above the margin of 0.1.0, so that a transfer starts and then fails. It now has 1.2 MB more
than the new margin.

A review noted that the audits count the copies of running devices that are being removed. Across a partition, a share is rightly saved on
such a device, so ignoring it would fail correct histories. The repair after each round counts only current devices, within the usual 120 s.

## Long runs on c1ebd08

`faulttest/README.md` has the counts. No limit was changed, and no run was repeated.

- **A livelock.** In seed 9 the small storage device used a whole core for 7 minutes, held the replica's lock and reached 15 GB. Its stack was in
  `evaluate_marked_files`, and a profile showed `has_replica_space`, `allocate_copy` and `delete_copy`. By reading, an empty file fits a
  device whose pins exceed its limit until its copy exists, and then does not. So the request is accepted and refused in turn. `device_with_pins_in_its_reserve_refuses_an_empty_replica`
  hangs without the fix, which refuses the request at once.
- **Late evictions.** The earlier runs had none. Since `bcd5870`, a copy is kept for 5 s after its last upload, and the next measurement takes up to 2 s more.
- **Convergence in 32.7 and 33.2 s.** New digests appeared several times a second. The first followed the removal of both storage devices, and the second the
  admission of their successors, so the writes were probably repairs and moves.
- **A directory's mtime** is still set after the job's record. The whole group lost power a second after the share.

Two further reports were mistakes of the checker, and the same histories were checked again after its correction. `rejections` expected a file that
the remaining device of its sharer had retracted again. `unreconciled_answers` refused a successful `seed`, which the manual allows without the group; exit code 6 is still refused.

## Unconfirmed entries and relays

I13 now forbids an unconfirmed entry to deliver a file, resolve a name or delete a copy. The `turnover` rounds cannot show that: their clients fetch only
by ID and run `gc` every few seconds, and a device that has not seen a removal rightly delivers its target's files.

| Question | Chosen | Rejected |
|---|---|---|
| Where the new cases run | Two further scenarios, `theft` and `relays` | More rounds in the old ones would change the runs that had failed |
| Which devices must refuse a late share | Those that showed the removal before the share was signed | Inferring it from a race leaves almost no certain case |
| Whether a retraction resolves a name | Two members share one name, and the thief retracts its file | With one file, exit code 6 is also the answer of a product that trusts the retraction |
| Whether a fault hit a relay | Its counter of relayed bytes has grown in that crowd | With six sites of four devices, no site has enough fetchers to recruit one, so that scenario has two |

Two rounds of `theft` on `3583b36` fail exactly the five new checks: 424 deliveries, 112 names, 4 deletions, 6 marks and 20 recoveries.

| Commit | Runs of 3 to 8 minutes | Violation | Cause and change |
|---|---|---|---|
| `64b47b7` | `random` | `recoveries`, 60 times: exit 7 on devices with an 8 MB quota | A recovery reserved space for a copy that it never stores. Fixed in the product |
| `64b47b7` | `theft` | For 3 s after the heal, a name selected another member's file | The late retraction had compacted the `Share`, and no holder had republished it yet. Each device now remembers the name |
| `64b47b7` | `theft`; `turnover`, seed 6 of 1, 6 and 7 | Cache was deleted; 2 late evictions | Their fixes had not been committed yet |
| `fbcf1db` | `random`; `theft`; `turnover`, seeds 1, 6, 9 and 10 | None | |
| `51b4b3a` | `relays` | None. Faults hit 32 of 70 relays | The median crowd took 18.5 s per 100 MB without faults, and 18.3 s when every idle device failed. The bound is 16 s. On these symmetric links relays gain nothing, and their loss costs nothing |

Reading found one more: `index_digest` did not cover the new mark, so equal digests could have had different lists.

These checks followed deliberate changes of the product. No limit, seed or fault schedule changed.

| Before | Now |
|---|---|
| Every `confirm` and `reject` succeeds | The admin first runs `unconfirmed`. `decision_results` demands a failure exactly if nothing changes, and that `confirm` decides only what was shown |
| A `reject` concerns one device | Also the removed siblings that it admitted, which the checker derives from the tokens |
| `remove --device` removes both devices of a member | It must refuse, and the round then removes the member. So only the product's own tests now cover the inclusion of admitted devices |
| The holders can `recover` | Every key holder can. The old count still applies, also when other calls outlast the grace period |
| A reinstated member fetches a new file | Also one that was shared during its suspension |

A second reading of the earlier adaptations, by a model that had not written them:

| Commit | Adaptation | Verdict |
|---|---|---|
| `471bb1b` | `seed` may succeed without the group | Sound. `stale_answers` still refuses it for the retracted file |
| `471bb1b` | A file that another device retracts after a rejection need not be listed | Sound. Only a retraction that succeeded excuses it |
| `a9ef3fc` | A filled volume may delete a retracted pin | It follows the manual. It also excuses a machine that had only cache, which the stores do not distinguish |
| `58b59e7` | The partly filled disk follows the daemon's margin | Sound. With the old size, those transfers were refused before they began |
| `4d8ee39` | A cut-off device may share | It removed a check without a replacement. Such a share must now not become `saved` |

Two product changes make `copy_counts` less sensitive, because it counts copies and cannot see pins: many files now have a third pin, and the cache of a
retracted file stays for the grace period. Either can hide a pin that ended too early.

## Stricter removal checks, and a rejection that stops a rescue

A review found that `59f94b8` had loosened two checks. `7e5b4ae` restores them.

| Before | Now |
|---|---|
| The `device_and_admitted` round removed a member, like the `member` round | An editor's machine first joins a member as its third device. The second device is removed, which includes the third. The other rounds keep their topology |
| Any exit code 1 passed for a refusal, and effects were compared by subject | The error must give the reason, and effects are compared by `effect_id` |
| A repeated `reject` could succeed without effects | Only on the other admin before the next convergence, since the first may be in transit |

`turnover` with seed 7 then failed `repairs` on `148376e`, in a `holders` round that these changes do not affect. A share was saved at 236.5 s on the two storage
devices, across a partition. Both were removed by 253.3 s. Uploads began at 257.0 s, about three a second, and `reject` voided the share at 259.0 s, before its turn.
Since `dde307e` a void share is not rescued, so no current device had a copy for the 120 s of the check. `at-risk` was empty. The upload came 5 s after `restore`,
and about a second before the tool erased both machines, only because a fetch waited for it.

## Long runs on 148376e

`random`, `theft` and `relays` passed. `turnover` with seeds 1, 6 and 9 failed for five reasons.

| Seed | Violation | Cause |
|---|---|---|
| 1 | `rejections`, `availability`: a withdrawn file could not be restored, although two pins existed | A device republishes only the entries that it compacted itself. Repair moved the pins to devices without those, and the earlier holders were removed |
| 6 | `repairs`: a withdrawn file had no copy | Both holders were removed, and the removal missed the sharer's retraction. No rescue is possible before a `Preserve`, and the timer of devices without a pin restarts at each change of validity. The tool erased the holders 30 s after the removal |
| 9 | `repairs`, two files | The voided shares of the previous section. One had a copy on another member's removed device. For the other that is inferred, because an audit stops at two copies |
| 1, 9 | `evictions`, three times | The pieces of interrupted fetches stay while another program uses the reserve. Two, two and three such fetches left 20.6, 21.1 and 31.9 MB. Served copies and delayed frees were wrong guesses |
| 9 | `refusals` | The checker was wrong. It demanded the key from a `reshare` that was signed after the removal and then rejected. It now exempts only a `reshare` that the removal may have missed, from the start of a successful `reject` of its device |

## Long runs on f075572

**`seeders`, once in each of `random` and `turnover` 1, 7 and 9.** The guess was a fetch that completed after its timeout. In all four histories an `unseed`
had succeeded 2 to 6 s earlier, within the same 10 s period of the announcement schedule. The product was wrong: the end of a cached copy's seeding looks like an
eviction, and a pinned copy's waits for a deferred pin change. The schedule now exempts a declined file. The check is unchanged.

**`turnover` 6 lost a saved file.** It looked like a hang, but each later round waited 120 s for that file's repair. All 19 violations name it.

| Time | Event |
|---|---|
| 1133.5 s | An admin on the minority side removes the sharer. Both storage devices have the file |
| 1137.4 s | The sharer retracts it on the majority side, where the retraction looks valid |
| 1134.0 to 1138.5 s, 1143.3 to 1145.0 s | First one and then the other storage volume is full. That each deleted its pin then is inferred, since no log records it. `gc` runs on every device that had cache |
| 1154.5 s | `reject` brings the file back, without a copy |

The manual allowed that deletion, and `copy_counts` excused it, but it contradicts I13. Only the last option was built.

| Option | Verdict |
|---|---|
| No pin ends early | A full volume would stay full for 7 days, against I14 |
| Only after every admin was heard from since the retraction | An admin's laptop sleeps for days, and a sibling device can remove too |
| The holders agree on one that keeps its pin | The log lists no holder of a retracted file, so it needs a new exchange |
| **No pin ends in the first hour** | Covers a short shortage and a short partition. A user who retracts to free a volume waits an hour. A longer partition with all holders full still loses the file |

The fault test's grace periods are shorter than an hour, so `copy_counts` no longer excuses a filled volume, and no fault run reaches an early deletion.
The histories of seeds 1 and 7 have no further violation under that stricter check.

## Long runs on b1c3ca0

These runs cover seeding from plaintext outputs. `random`, `theft`, `relays`, `outputs` and `turnover` 6 passed. No check or limit changed, and no run was repeated.

**A deadlock, four times in `turnover` 1, 7 and 9.** A daemon finished no further fetch or share and became isolated, but still answered `status` and `list`.
`PieceStorage::checkpoint` took the read lock of `copies` twice in one statement, because the first guard was a temporary. When the engine requested the write
lock in between, the second read waited for it. The engine shares its thread with every primary connection. `a1e9149` takes the lock once and makes it a mutex.

| Seed | Daemon; last transfer | Violations | End |
|---|---|---|---|
| 1 | 3; 976 s | 5 `convergence`, 2 `availability`, 30 `reply_formats` | A power loss restarted it at 1,443 s. The final verification passed |
| 7 | 3; 936 s | 5 `convergence`, 1 `pending_shares`, 2 `availability`, 30 `reply_formats` | A power loss restarted it at 1,664 s |
| 7 | 9; 1,756 s | 11 `convergence`, 13 `stale_lists`, `run_validity` | The run was interrupted at 2,854 s |
| 9 | 5; 607 s | 5 `convergence`, `run_validity` | The tool timed out when that daemon had to admit a device |

Only the third has a stack: `lock_shared_slow` in `checkpoint`, and `lock_exclusive_slow` in `remove_target`. The other three are inferred from the same symptoms.
The first guess was the warning `cannot serve a piece`, which daemon 5 had logged 2 s earlier. That run has 49 of them, and the tool deletes many outputs right after their fetch.

Two kinds of violation are secondary:

- **`reply_formats`.** After a share of a space round had timed out, the tool sent `fetch`, `seed` and `unseed` without a file ID. This happens only after `availability` has failed.
- **`stale_lists`.** `reject` voided seven shares at 2,751 s, and the interruption preceded their `restore`. That they can be restored was therefore not verified.

The histories were also checked while they were being written, which found the deadlock 15 minutes before the runs' end. Such a check falsely reports `seeders` in
`turnover`, because the tool reads rescues from the logs only at the end.

## Versions, playback and partial fetches

No scenario shared two similar files, so none had transferred a delta. The `versions` scenario does.

| Problem | Decision |
|---|---|
| A scheduled fault can miss a short delta | A client polls `transfers`, and starts a fault or alters the base once `reused_bytes` is above 0 |
| The daemon's own counters are no independent evidence of a saving | `deltas` reads the counters of the links |
| A small file may be sealed before a player starts | The sharer runs 1 ms in 50. A read counts only if the sharer reports sealing afterwards |
| A directory's size and digest now include a table of BLAKE3 chaining values, which `b3sum` cannot print | The tool computes them in a child process, in under 4 s for 72 MB. Taking the table from a daemon would have weakened `fetched_bytes` in every scenario |

On `14fcebb`, a trial of one round passed, and both runs of 600 s failed.

**Seed 1, `deltas`.** All 11 devices received `v11-clip-17.card` whole, although they and the sharer had just fetched `v9-clip-17.card`, which it replaces.
The first guess was that the throttled sharer had exceeded the 2 s for selecting a base. A single daemon found the base of all 23 such edits, with and without throttling.
The history shows another cause: the candidates are the four newest local shares and the four with the longest common prefix, and the base was in neither group.
`--replaces` does not make a file a candidate. The check is unchanged.

**Seed 2, `availability` and `reply_formats`.** The tool passed the raw name `\xff.bin` to `play --path`, which exits 2. It now passes the name that `contents` lists,
and still plays and compares that file.

**Honest seeders were banned.** A seeder kept a fetcher's `Delta` notice after that fetcher's restart, and sent gaps that it could not expand. A review of the code found this,
and with two daemons the second half of a 20 MB fetch took 33 s. No check sees it, since it costs only time. The logs of seed 1 have 21 invalid pieces, each within 6 s of its receiver's restart.
`6a812a9` forgets the notice. It also stops reading a base with a new size or mtime, through which a sharer could test guesses about a user's edits. These runs do not cover that commit.

## Long runs on dd0414d

With the deadlock fixed, the four `turnover` seeds passed at `752fe9d`, and `random` at `14fcebb`. One `random` run at `752fe9d` was stopped, because the tool did not yet model the digest table of directories.
After the replaced file became the first candidate for a base, all ten runs passed at `dd0414d`, with unchanged limits and seeds.
