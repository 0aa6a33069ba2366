# The stages of CI

**Problem.** `.ci/run` took 52 minutes at `8964bde`, against 29 a release earlier, and printed no times. Every step ran after
the previous one. The 207 scripts came last, 4 at a time, and were named after the run that had found their bug, so nobody
could select those that a change affects. The target was 15 minutes on 32 cores, with every test and timeout unchanged.

## Where the time goes

Both runs had 20 cores, which other builds kept at a load of 30 to 85, so the times are upper bounds. The first began without
`target/`; the Debian and Python packages were installed. The second had the dependencies and the earlier releases.

| Stage | Needs | First run: start; duration (s) | Second run (s) |
|---|---|---|---|
| `python`, `format`, `python-lint`, `web-lint`, `faulttest` | | 0; at most 16 | 0; at most 8 |
| `build` | | 0; **205** | 0; **115** |
| `clippy`, `macos` | | 0; 292 and 309 | 0; 268 and 262 |
| `releases` | `build` | 205; **409** | 115; 0 |
| `simulator` | `build` | 205; 111 | 115; 213 |
| `rust` | `build` | 205; 523, of which 301 are end-to-end | 115; **646** |
| `browser` | `build` | 205; 196 | 115; 269 |
| `bench` | `simulator` | 316; 250 | 328; 387 |
| `mixed-builds` | `releases` | 614; 104 | 115; 121 |
| `scenarios` | `releases` | 614; **399** | 115; 478 |
| **All** | | **1,013**, with 86 processor minutes | **762**, with 70 |

The critical path is in bold. The first run passed, and the second found three failures. A new virtual environment takes another 47 s, beside `build`.

| Tests | Sum of their durations | Processor time | Cores for each running test |
|---|---|---|---|
| 218 scenario runs | 3,520 s; the longest 87 s | 655 s | 0.19 |
| 339 end-to-end tests | About 3,100 s; the longest 112 s | 1,257 s | 0.4 |
| 716 other Rust tests | About 1,130 s; the longest 90 s | 730 s | |

Tests of daemons mostly wait. With one for every two cores in each of `rust` and `scenarios`, they use about a third of the
machine. Stages that only compute run at `nice 19`. Four scripts at a time need 880 s, and 12 took 326 s.

On 32 idle cores, a fresh clone of `c2e5dce` passed in **578 s**, with the Debian packages and the registry cache in place. Its critical path is `build` (119 s),
`releases` (211 s) and `scenarios` (248 s).

## Options

| Option | Result | |
|---|---|---|
| **Stages with prerequisites, in one Bash script** | Above | Chosen |
| cargo-nextest | The other Rust tests take 190 s with 6 threads, against 222 s with 10 under `cargo test`, which runs one binary at a time. `rust` is not on the critical path of a clean checkout, and users would have to install it | Useful for the time of each test |
| `opt-level = 1` for `log`, `proto` and both simulators | Their tests fall from 948 s to 204 s in sum. Building them rises from 201 to 493 processor seconds, on the critical path and after each edit | Rejected: it saves about 3% of the processor time |
| Building the four releases together | Not tried. It needs four copies of the dependencies, and would start `scenarios` in the busiest part of `rust` | The next step, if the run has to be shorter |
| `wait -n` for the end of a stage | Not used: it can miss a process that has ended before the call | A pipe instead |

**Wrong guess.** `sync/quorum.rs` was suspected of taking the unit tests of `proto` from 58 s to 343 s. They take 51 s, nearly all
of it for the group of 1,000 devices, so nothing was changed there.

## Scenarios

Each script is now `tests/scenarios/AREA/BEHAVIOUR.py`; `git log --follow` finds its earlier name. No assertion changed.

An expected failure that passed used to be no error, so a fixed bug could stay on the list of known issues. It now fails the run.
The first full run showed why it had been lenient: one such script passed, and failed when it was repeated. An unexpected pass is
therefore repeated up to three times. A fixed bug passes all four runs.

The scripts that need an earlier binary run with `62e5c46` and with `8964bde`. The three known issues among them show only with
the first. `mixed_builds` had only `06accbc` and `3583b36`; seven of its tests now run for each of the three compatible releases.

## Causes of intermittent failures

| Failure | Cause | Change |
|---|---|---|
| A scenario removed a sharer "before it completed the share" | `share_path` waited for the copy, which is committed before the `Share` entry is signed | It also waits for the entry |
| The Btrfs test timed out at a load of 80 | Not starvation, but [a bug](bugs/volumes/fetch-under-snapshot-evicts-twice.md) that needs a slow set-up | Fixed in the ledger |
| None yet | The browser tests took an ephemeral port and released it, and now run beside other tests | They reserve ports as the end-to-end tests do |

A single passing run had twice hidden a test that fails in a few percent of runs. So the scenarios ran over 20 times in a row, and the end-to-end tests over 10 times, on busy and on idle cores:

| Failure | Cause | Change |
|---|---|---|
| A clone was not reported within 90 s | [The product](replica-writes.md#clones) | A link has a minimum age |
| A fetch from `8964bde` stayed on Wi-Fi | Probably [the product](addresses.md#moving-a-link) | A link closes at the second check |
| The set-up of `projects/acceptance_gives_no_key_to_a_member_added_meanwhile` | A share that was still being sealed gave the new member its key, as it should | It waits for every share |
| `dead_holder_is_reported_by_an_admin_…` | Two holders stop together, and the test assumed which becomes overdue first | The uncounted holders must match the count, and then include the dead one |
| `rollback_to_a_retracted_or_private_state_is_held` | A watch seals four items at once, so the marker of `assert_shared_names` can be listed first | An unexpected name still fails at once. A missing one is awaited |
| The two tests of the descriptor limit, at a load average of 325 | They ran into their timeouts. That was not traced | None |

An independent review found each changed test as strict as before. It also found that a marker, before and after, can miss an unexpected share that is still being sealed.

Loop devices need no lock: `losetup --find` retries, and the kernel adds devices on demand.

## What remains

- Only the short stages ran on 2 cores. From the processor times, 2 cores need about an hour.
- The simulator cases of `bench` run one after another. Two of them take 197 s of its 250 s.
