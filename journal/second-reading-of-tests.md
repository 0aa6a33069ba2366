# A second reading of the tests that the fixes changed

An independent review compared each change with `62e5c46`.

| Test | Change | Verdict |
|---|---|---|
| `suspended_fetcher_that_loses_its_address_finishes_without_rereading_its_pieces` | Expects one read of the output instead of none | Right. The slack is still 500 kB, so a reread of the 1.5 MB that precede the suspension still fails. The new lower bound also fails a missing read-back. A quota now keeps the fetcher from taking a pin, whose own read would be counted |
| The tests of `control::selector`, `name_is_accepted_as_listed_and_as_typed`, `files_resolve_by_id_prefix_and_unique_name` | Expect ambiguity where a name used to win | Right. They asserted the ranking that was [the bug](bugs/versions/name-shadows-other-file.md). Each still asserts that a unique spelling resolves. A name that equals another file's ID prefix is covered by the last one |
| `rejection_keeps_a_suspension_that_arrived_after_an_empty_review` | `1c4f27d` deleted the assertion that the removed member stays out | Replaced with what can hold. The fold cannot tell this removal from a rejected thief's, so the member is listed until `confirm`. The test now asserts the warning, that the member gets no key, that its share resolves no name, and the deleted assertion after `confirm` |
| `test_isolated_device_gives_no_repair_advice_and_can_force_a_removal` | Waits for the preview before it clicks | Right. It adds an assertion and removes none; the dialog now refuses a submission before its preview |
| `test_removal_of_a_stolen_device_undoes_its_recent_shares` | Waits for the second copy, and adds two assertions | Right. Its assertion that the group "keeps 1 file" is true only with that copy. A removal that loses a file has its own test in `test_decisions.py` |
| `replace_text` in the browser tests | Repeats `fill` until the field has the text | Right. `fill` selects and then types, and the path picker can insert its default in between. The picker writes only to an empty field, so the repetition hides no lost input |
| `faults/workload.rs`, `reference/generator.rs`, `year/removal.rs` of the simulator | Pass every finalizable retraction to `Remove` | Right. That is what the command did by itself before, and it is harsher than the daemon, which now waits for the grace period. The simulator therefore does not test that wait |
| The unit tests of `automation/watch` | Seemed to have 6 fewer assertions | None is lost. Both tests moved to `watch/observation.rs`, with the same cases and values |
| `unplugged_volume_is_not_recreated` | Accepted any error from the opening of the store | Tightened to the error of a missing directory. Any other one, such as a wrong owner, would have passed |
| `outputs/clean_stop_deletes_plaintext.py` | 16 MiB on a volume that reads 1 MiB/s, instead of 2 GiB | As strict. The condition and the 10 s are unchanged. It fails on `62e5c46`, with 14.7 MB left, and passes with the fix |

## Checkers and oracles

An independent review compared the fault test's checker and the simulators with `62e5c46`.

| Check | Verdict |
|---|---|
| Pins instead of cache, pending shares, refusals, `must_have_key`, `rejections` | Stricter: each removes or narrows an exemption |
| The fault simulator's lost pins, failed retractions and saved files without a holder | Stricter. A loss that counts again after a power loss had never stopped counting before |
| The year's `is_listed` | It equals the earlier `is_protected`, which now also covers rejected shares |
| `deltas` | Stricter for each device, but it subtracts the other copies that a device stores meanwhile |
| `faults/versions.rs` | Stricter for unreported offers. **Weaker** for lost versions: it trusts `is_share_lost`, the code under test |

## A third reading

Another review, independent of the fixes, restored the checks that had been judged weaker. The product passes all of them.

| Check | Now |
|---|---|
| `pins_survive_random_unseeds_power_losses_and_message_loss` | Every seed runs 240 steps, instead of stopping once it has had enough fetches. Seven seeds start 34 to 52 fetches, and one starts 9 |
| `suspended_fetcher_that_is_also_a_replica_reads_only_its_output_and_its_pin` | New, with the steps of `62e5c46`: the fetcher has no quota. It has to become a pin, and to read the file exactly twice, with the same 500 kB of slack |
| `faults/versions.rs` | Derives the lost files from the `Loss` and `Remove` entries and the holdings, and requires that `is_share_lost` agrees. A lost file's sharer must also have lacked its copy on the simulated disk |

| Test | Change | Verdict |
|---|---|---|
| `offline_gc_frees_cache_unless_the_data_directory_was_restored` | Waits for `isolated` before `gc` | Right, and stricter for the restored device. Until then `gc` keeps every copy whose holders are silent, so 0 freed bytes proved nothing about the restore |
| Its successor, `offline_gc_keeps_cache_and_eviction_frees_it_unless_the_data_directory_was_restored` | An isolated `gc` keeps the copy, and a quota evicts it | Right: the earlier one asserted the deletion of what may be a last copy. But it read the restored device's status at once, possibly before a wrong eviction. It now waits 3 s first |
| `test_missed_share_is_awaited_and_never_unknown` | Exit 6 for a saved file fails before the heal too | Stricter. The check no longer depends on the heal, so the deleted case after it is implied. The passing case now has exit 3 |
| `test_version_is_transferred_whole` | One device with a whole transfer fails, instead of the median | Stricter. The same traffic passes only with as many bytes of other stored copies |
| `test_stores.py` | New | Right. It reads a real daemon's pins, and fails cache, a missing database and a damaged page. The cached record is written by hand |

The 41 scripts of the watches, subscriptions, records, configuration and the MHL reference tool that had been deleted all pass at `a5e300e`, as do their 37 controls and 2 variants. Each one's journal file names an existing test.
Nine have steps that their tests lack, and are in `tests/scenarios/` again.

No fixture had recipes. `released_recipes_are_served_and_a_released_copy_becomes_a_base` opens a directory that `62e5c46` wrote, and bounds the bytes of two deltas.

The replacement of `watch_that_a_restore_revives_*` is stricter about the markers of a removal, but no longer shows that the
detection of a restore alone holds an earlier arrival. It still needs a case that deletes both markers.

The two tests of tokens on a rolled-back volume keep their assertions, but no longer cover a restore by copying files. The fault
oracle's `add_file` accepts a link to a lost descendant by the product's own `is_share_lost`, and should use `derive_lost_files`.
The year's exemption for a draining machine's last output is narrow and reasonable. The script of the urgent job gives a
started download 60 s more, and still fails with `62e5c46`.

Another reader found the three changed scripts of keys, names and unlisted retractions stricter, and agreed about `add_file`: with
a lost descendant it also accepts a fork, and should compute the expected parent itself.

## A fourth reading

Three independent reviews read these changes.

| Check | Verdict |
|---|---|
| The fault oracle's `add_file` | Stricter. It derives the expected parent from the lost files and its own paths. The rule for a lost file has the exception of `docs/formats/entries.md` for a missing epoch. It still trusts `has_dependencies` and `is_file_unconfirmed` |
| The tests of an undetected rollback, which now delete or rewrite `commit-count` | As strict. The two tests of tokens also run with copied files again |
| The revived watch | It has a case without both markers, which fails in a build that detects no restore |
| The changed scripts of keys and of the admin's grace period, and the nested history's test | As strict. The deleted script of the returning witness is covered by the reopened one |
| The test of a subscription's claimed path | **Weaker** than the finder's script, whose set-up raced: it resumes the job by hand, not by an undo. An independent test saw the automatic delivery work |

Two assertions changed with the text of an error, from "no other device answers" to "too few devices answer".

## The changes since `8964bde`

An independent review read each change of an existing assertion, oracle or bound, up to `446778f`. The fault test's checker is unchanged.

| Check | Change | Verdict |
|---|---|---|
| The two tests of a removal beside devices of `06accbc` | Expected exit 1 and the names of those devices; now expect exit 0 | **Weaker, and so is the product.** Such a device keeps giving keys to the removed member, and `remove` no longer says so. `doctor` calls a sleeping one `ok`. The changelog has the step, and that release needs the whole group to upgrade together, so only an unfinished upgrade from the first release is exposed. That makes it tolerable, but no test has the promise any more |
| `run.py` | Repeats an unexpected pass three times instead of once | **Weaker,** for known issues only: a partial fix can stay unnoticed. Justified, because those bugs are races. A failed expectation is still never repeated |
| `run.py` | An `xfail_` script must pass with a release that it does not name; a script that throttles a drive is skipped without cgroup v1 | Stricter, and the skip concerns only new scripts. A machine with cgroup v2 alone does not check them |
| `partitioned_admins_keep_one_key_holder`, `admins_that_cannot_reach_each_other_do_not_both_remove_a_holder` | Have another device | Stricter. Each side now has a quorum; otherwise the new quorum check would refuse first, and the rule about admins would go untested. The script would also pass if both removals were refused, but the test requires that one succeeds |
| `touch_releases_held_directory` | Has a second device | As strict. A restored watch of a single device now pauses, which the tests of `watches resume` cover |
| The two tests of a revived watch | Continue it with `watches resume` or `watch`, instead of deleting its markers | Stricter. They keep their assertions, and add the pause and the deletion of the markers |
| `check_rules` of the format tests | For the new fixture, adds the watch again and changes its item | Right. The fixture is a restored directory, which pauses. It does not show that a plain upgrade continues a watch; on real daemons it did, also for an export that arrived during the upgrade |
| `rolling_upgrade_keeps_files_and_names_the_remaining_devices` | Expects no outdated device if the wire versions are equal | As strict. They differ now, so that branch is unused |
| The other mixed tests | Run with three releases | Stricter |
| The year's `is_removal_safe` | Needs the product's `has_removal_quorum` instead of any answer | Right: it models the command, and is no oracle. The year attempts fewer removals in a minority |
| `heap_pool_stays_within_its_limits` | The same assertions, with a limit of 16 MiB and a second pool of 48 MiB | The bound on idle memory has doubled from 32 MiB, by design. The test of the slabs allows 4 MiB of slack |
| The store's other unit tests, `share_path`, the replica's test harness | New signatures; a wait for the entry; an assertion about notifications | As strict or stricter |

## Later changes

| Test | Change | Verdict |
|---|---|---|
| `outputs/final_read_back_shows_progress` | It forces the final read by a change of the mode, instead of relying on reads that pause | As strict: the expectations are unchanged, and the phase is still observed on a slow drive |
| Two tests in `tests/browser/test_decisions.py` | They select a checkbox by role and name, because the card of sites has rows with the same labels | No second reading. No assertion changed |
| `dozen-limited-pairs` in `bench/tests/test_simulate.py` | The limit of 1.7 for the last fetcher of seed 1 failed with 1.85. That check was an expected failure until [the causes were fixed](limited-pairs.md), and is restored. Ten seeds must have a mean of 1.45 and a worst of 1.9, with at most two above 1.7 | Stricter with both checks. The mean alone was not accepted as a replacement |
| `watch_that_began_on_a_bare_mount_point_…` | It waited for a text that the state always had, and once wrote its new item before the first listing, which then held it. It now waits until the old item is held | Stricter |
| The year's `SurplusPin` | Allows one pin in a second site if all storage pins are in one | **Weaker by that pin,** which the policy now places on purpose. It is [now required](#checks-that-projects-and-leavers-had-weakened) |
| The bound of `saved`; the fault test's sessions | The best replica may be in any site; `Popen` replaces `setsid` | Stricter; as strict |
| The crowd simulator's slow site links; the relay test's lagging fetcher | A limit on the mean of three seeds; a delay of 300 ms instead of 100 | **Weaker:** one seed may exceed the limit, and a smaller lag is no longer covered |
| `mount/shows_only_readable_files` | A followed link into a mount is now refused before any open, so `Permission denied` is expected through an overlay instead | No second reading. Both refusals are checked |
| `only_workstation_of_a_site_keeps_its_reserve_and_hands_pins_over` (`a066c0b5`) | Expected 30 to 70 MiB of pins after the last `saved`; then waited for 70 MiB and compared that sample | **Was weaker:** the lower bound is stricter, but the upper one was checked while three files were still due, so an eighth pin in the reserve would pass. The second reading added 20 s in which the pins must stay at 70 MiB. That addition has had no other reader |
| `restarted_daemon_serves_more_seeded_files_than_its_descriptor_limit` (`a066c0b5`) | Waits until the fetcher has pinned all 2,000 files, before both daemons must become idle | **Stricter in state, weaker in time.** The pins are now required, and a pause before them no longer counts as idle, so a busy loop still fails. But the work may take 11 timeouts of 90 s instead of one, and no test bounds its speed. With a debug build at a load average of 30 or more, the whole test took 240 s |

## The tests of leavers

An independent review read three changes.

| Test | Change | Verdict |
|---|---|---|
| The fault oracle's `derive_adopted_ancestor` | After seed 1004 failed, it considered only the adopter's own adoptions | The old oracle was wrong for an adoption that arrives after the signing. But the new one was **weaker:** it accepted a second stack where the replica must refuse. It now also counts another member's adoption that was known before the command. Seeds 1000 to 1047 pass with the patch, with 34 adoptions. That correction has had no second reading, and no faulty build has triggered it |
| `earlier_release_keeps_index_with_leavers` | Polled the digests instead of comparing them once | The race was real, but the change was **weaker:** it dropped the comparison of the releases' lists. Both steps now use `converge`, which polls the state, the digest and the list together. It passed 16 of 16 runs with both releases, at a load average of about 100 |
| The fault test's `project_sharers` | Excuses a refused share once a `project close` has begun | Right, and as strict. A closed project must refuse, only the wrap closes one, and `check_wraps` requires exit 5 of the one share that follows. It does not ask whether the `close` succeeded, but a failed one fails that check |

## Two scenarios that passed only under load

Both passed repeatedly on a saturated host, and failed in about half of the runs on an idle one. Each sampled a result that the daemon writes in the background. A second reading found the equality checks of both intact.

| Scenario | Failure | Change |
|---|---|---|
| `trees/watches_hold_directories_of_outputs` | A released directory was listed after the later markers, in 17 of 40 runs | It waits for every expected name, and then still requires that there is no other |
| `leavers/adoption_keeps_content_and_audience` | Some of four events were missing at once, in 3 of 6 runs | It waits for them, and then still requires exactly those |

So a new scenario has to be repeated on an idle host too.

## Checks that projects and leavers had weakened

A second reading compared the simulators and the bound with `8964bde`, and found these. Someone who had written none of them made the changes. [Planted bugs](planted-bugs.md#discards-and-the-second-site) show that each check can fail, and that the earlier ones did not.

| Check | Weakness | Now |
|---|---|---|
| The state of a file (P2, I13) | A requested discard excused a voided file, and one that returned after a retraction | The checks of `8964bde` run unchanged on the log without its discards. `faults/discards.rs` derives from the entries whether a discard is effective, restored or disputed, and requires the matching state. Only a removed admin's signature, or a second `Share`, leaves a choice |
| The pins of a saved file (I10, I11) | A stored discard ended the protection for good, also after `restore` | Only the sharer's retraction ends it. A pin that a machine ends while its own log shows the discard counts like one that a fault destroyed, and so does nothing else. No seed had restored a discarded file; that is now an operation |
| Receipts | A discard excused a receipt before the entries were on disk. No reader had listed this one | It is checked against the log without discards |
| Copies after the grace period | It trusted the product's `find_pending_adoption` | It uses the oracle's adoptions and `is_saved`. The machines now report their adoptions each second after the healing too, as the daemon does |
| The workload | Project files took part of the 14 files, and the four new operations took 19 of 78 draws | The 16 earlier operations have their weights, their rate and 14 files again. A second workload with its own files follows three quarters of them, which keeps the rate of the new operations. A seed costs about twice as much |
| The year's `SurplusPin` | It allowed a pin in a second site, which nothing required | The allowance is the documented policy, and stays. `SpareCopyMissing` now requires that pin, so the count is exact again |
| The reference index | Its server is the only storage device, and so a quorum by itself | Right. It is a benchmark's data, and no check. Three daemons cannot be a quorum beside 12 storage devices that do not exist, and stayed `isolated`, also with `8964bde`. Both versions were timed on the changed data. It does not measure the search for a quorum, which the group benchmarks and the fault simulator run |
| `compute_fetcher_bounds` | It counts every link on the way | As strict. See below |

A further reader found these as strict or stricter, except that a disputed discard could void the file of a sharer with a current device. That is closed.

In 10,000 seeds, the stricter checks found no bug in the product. Those complete only 676 discards and 213 restorations, because few seeds remove a whole member.

### The bound

The function of `8964bde` and the present one give the same 80,520 bounds, to nine digits: those of the seven scenarios at seven scales and of the 41 simulated ones, each with seeds 1 to 3. None of these has a switch, which the old one ignored.

Studios had no bound then. In 69 of the 70 (not `studio-2000`), with the same seeds, each bound of the cut was compared with the time of one copy on the fetcher's slowest idle link. It is longer only for these reasons:

| Reason | Studios | Largest factor | Rule of the targets |
|---|---|---|---|
| Another requested file of the same or a higher priority | `overlapping`, `narrow-urgent`, `studio-200` | 2.0 | They share a link fairly |
| The sharer's outage before one copy has left | The four `sharer-*` cases with an outage | 2.0 | It counts until then |
| A Wi-Fi cell carries a copy for each member | `wifi`, and that class in the generated studios | 3.9 | **More lenient than "each file crosses each link once".** Unicast cannot do that on a shared medium, and the probe that set the targets for Wi-Fi counts the same copies. No other class gains from it |

The comparison names a reason for each longer bound, and does not compute its length a second time.

### Seed 7635

The check was wrong. At `d7e7a08e`, a restore destroys a pin at 32.9 s. Machine 1 creates the replacement at 34.9 s, and loses power at 36.6 s, before it has sent a receipt for it. It starts without that pin at 48.8 s. The product released nothing.

Such a power loss was excused if the first loss still counted, or if it had been forgotten, which happens after 15 s, at 47.9 s. But losses were forgotten only when some replica changed, and none did in those 0.9 s. The start then found no forgotten loss to count again,
and the check that followed forgot it. The start now forgets first. With that line alone, the seed passes at `d7e7a08e`. In exchange, the excuse is narrower: it no longer covers a pin for which a receipt was sent. A unit test has both cases.

### Seed 9437

The new check of discards was wrong. An admin discards a file of a removed member, which then retracts it. That compacts the `Share`, and a holder publishes it again inside a `Preserve`. When an admin rejects the retraction, the discard
applies again, and the product rightly lists the file as retracted. The oracle looked for the `Share` among the log's own entries, found none, and expected a live file.
It now takes it from `list_file_entries`, which includes preserved ones. That changes no random draw, and a second reader found it as strict. The other 9,999 seeds had passed, and all 10,000 ran again.

## The fault test's power loss during sealing

In the scenario `seals`, seed 4001 once expected `saved` after a power loss and got `failed`. The throttled daemon had had about 10 ms of CPU, and its background thread had not yet recorded the sync of the source, so that result is the documented one.
The test assumed an order that nothing gives, in `volume_outage` too. Both cases now throttle the daemon until it logs the sync, and still accept only `saved`. A daemon that never syncs fails the round, and one that syncs only after sealing fails the run.
The earlier moment is still covered by `unsynced_source`, which accepts both results. The reader who had found the race judged the change as strict.
