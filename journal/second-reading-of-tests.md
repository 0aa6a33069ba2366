# A second reading of the tests that the fixes changed

A reviewer who wrote none of the fixes compared each change with `62e5c46`.

| Test | Change | Verdict |
|---|---|---|
| `suspended_fetcher_that_loses_its_address_finishes_without_rereading_its_pieces` | Expects one read of the output instead of none | Right. The slack is still 500 kB, so a reread of the 1.5 MB that precede the suspension still fails. The new lower bound also fails a missing read-back. A quota now keeps the fetcher from taking a pin, whose own read would be counted |
| The tests of `control::selector`, `name_is_accepted_as_listed_and_as_typed`, `files_resolve_by_id_prefix_and_unique_name` | Expect ambiguity where a name used to win | Right. They asserted the ranking that was [the bug](log-name-shadows-other-file.md). Each still asserts that a unique spelling resolves. A name that equals another file's ID prefix is covered by the last one |
| `rejection_keeps_a_suspension_that_arrived_after_an_empty_review` | `1c4f27d` deleted the assertion that the removed member stays out | Replaced with what can hold. The fold cannot tell this removal from a rejected thief's, so the member is listed until `confirm`. The test now asserts the warning, that the member gets no key, that its share resolves no name, and the deleted assertion after `confirm` |
| `test_isolated_device_gives_no_repair_advice_and_can_force_a_removal` | Waits for the preview before it clicks | Right. It adds an assertion and removes none; the dialog now refuses a submission before its preview |
| `test_removal_of_a_stolen_device_undoes_its_recent_shares` | Waits for the second copy, and adds two assertions | Right. Its assertion that the group "keeps 1 file" is true only with that copy. A removal that loses a file has its own test in `test_decisions.py` |
| `replace_text` in the browser tests | Repeats `fill` until the field has the text | Right. `fill` selects and then types, and the path picker can insert its default in between. The picker writes only to an empty field, so the repetition hides no lost input |
| `faults/workload.rs`, `reference/generator.rs`, `year/removal.rs` of the simulator | Pass every finalizable retraction to `Remove` | Right. That is what the command did by itself before, and it is harsher than the daemon, which now waits for the grace period. The simulator therefore does not test that wait |
| The unit tests of `automation/watch` | Seemed to have 6 fewer assertions | None is lost. Both tests moved to `watch/observation.rs`, with the same cases and values |
| `unplugged_volume_is_not_recreated` | Accepted any error from the opening of the store | Tightened to the error of a missing directory. Any other one, such as a wrong owner, would have passed |
| `large_clean_stop_leaves_plaintext.py` | 16 MiB on a volume that reads 1 MiB/s, instead of 2 GiB | As strict. The condition and the 10 s are unchanged. It fails on `62e5c46`, with 14.7 MB left, and passes with the fix |

## Checkers and oracles

A reader who wrote none of these changes compared the fault test's checker and the simulators with `62e5c46`.

| Check | Verdict |
|---|---|
| Pins instead of cache, pending shares, refusals, `must_have_key`, `rejections` | Stricter: each removes or narrows an exemption |
| The fault simulator's lost pins, failed retractions and saved files without a holder | Stricter. A loss that counts again after a power loss had never stopped counting before |
| The year's `is_listed` | It equals the earlier `is_protected`, which now also covers rejected shares |
| `deltas` | Stricter for each device, but it subtracts the other copies that a device stores meanwhile |
| `faults/versions.rs` | Stricter for unreported offers. **Weaker** for lost versions: it trusts `is_share_lost`, the code under test |
