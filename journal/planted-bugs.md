# Planted bugs

**Problem.** The simulator's first 190 seeds all passed, which shows nothing unless its checks can fail.

Eight bugs were added to an uncommitted copy of the product. To save builds, all were in one binary and an environment
variable enabled one at a time. Each ran `reelswarm-sim faults --seeds 20`. With none enabled, those seeds pass.

| Bug | Change | Failed seeds of 20 | First violation |
|---|---|---|---|
| Receipt before fsync | `holder.rs` sends a receipt without waiting for the write | 19 | I10: receipt before the entries are on disk |
| Order-dependent fold | `register.rs` keeps the first of two equal versions | 1 | I1: two orders of the history differ |
| Foreign retraction accepted | `files.rs` ignores a retraction's author | 6 | P2: retracted, but not by its sharer |
| Release before handover | `policy.rs` releases once a successor is selected | 15 | I11: too few pins |
| Two holders hand over to one device | `policy.rs` takes any pin of the successor for a takeover | 7 | I11: too few pins |
| No reconciliation at start | `has_reconciled` starts true | 6 | I4: receipt before reconciliation |
| An interrupted offer is retracted | `maintenance.rs` signs `Retract` instead of `Abandon` | 4 | P2: retracted, but not by its sharer |
| No repair | `policy.rs` never starts one | 11 | I12: too few pins after 300 s |

The fold bug needs a restored or cloned disk that writes a version twice, so the six seeds of `cargo test` miss it.

## Skipped piece check

Simulated pieces have no payload, so this bug was planted in the daemon: `store_piece` in `piece_io.rs` no longer verified
the signed hash. The unit test `piece_with_wrong_content_index_length_or_signer_is_not_stored` failed at its first case,
in which a piece with one flipped bit was `Stored` instead of `Invalid`. Without the bug it passes.

## Discards and the second site

The same method, for the [restored checks](second-reading-of-tests.md#checks-that-projects-and-leavers-had-weakened). "Before" is the oracle of `1b2c978e` with the present workload. The first four ran on the 17 seeds below 400
that complete a discard, of which 4 restore one. The fifth ran on seeds 0 to 19, and the last on five days of the years 1, 5, 9, 13, 17 and 21. Without a bug, none of these has that violation.

| Bug | Change | Failed seeds before | Now | Violation |
|---|---|---|---|---|
| A discard only voids | `files.rs` ignores `is_discarded` | 0 | 17 | I13: voided, but its discard is effective |
| A discard lapses | `decisions.rs` ignores it once the group has two removal targets | 0 | 14 | I13: live, but its discard is effective |
| A restoration ends the pins | `copies/mod.rs` ends the pin of a live file whose grace period was running | 0 | 2 | I11: too few pins |
| An adoption is always pending | `find_pending_adoption` returns one for every discarded file | 0 | 16 | A copy outlasts its grace period |
| A start drops every pin | `durability/mod.rs` loads the records without them | 13 | 13 | I11, so the changed excuse for a power loss does not hide it |
| No pin in a second site | `select_site_holder` returns none | 0 | 3 | `SpareCopyMissing` |

The stricter check of a discarded file's receipts has had no planted bug.

## Mistakes in the simulator

- Seed 297 indexed past the end of a list, because an admission completed after the faults had ended.
- Seed 980 required `ready` of a founder that crashed during its first admission, so that its only peer never ran.
  `isolated` is the specified state there, and the check now requires exactly that.
  A second reading found it as strict: it applies only if the founder is the sole running device, and accepts one state.
- With a fault phase of 120 simulated seconds a seed cost 0.57 CPU seconds, with a flat profile led by curve arithmetic.
  The phase was cut to 60 s, after 440 seeds without a violation. That weakened the test, so it is 120 s again; the
  figures of 0.18 CPU seconds a seed are for 60 s.

## A real bug

Of seeds 0 to 999 at commit 218b34b (0.18 CPU seconds each), seeds 598, 907 and 940 failed: a device kept a retracted file
after its grace period. Its database had been restored to before the share, and it was already ready when the `Retract`
arrived. The log reports no changed file for a retraction whose share it never had, so the copy was not evaluated again.
Durability now matches each new retraction against its copies.

The three seeds passed after the fix, but that proved nothing, because other commits had changed their traces. The test
`retraction_frees_a_copy_whose_share_a_restored_database_never_saw` reproduces the case directly.

## A check that was wrong

Seeds 5775, 7592 and 9198 of the first 10,000 ended with a restarted founder whose peers never ran. The final check
required its true holdings in the log, but I4 forbids it to publish before it reconciles. In that case the check now
requires that its announcements have not changed since it started.
