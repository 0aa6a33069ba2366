# The final check

An independent check of `25572c7f`, the last commit that changes the product, as a release build. It ran first on `1b2c978e`, so that its findings could still be fixed.

**No run lost a saved file, gave a key to an outsider, or wrote a wrong byte.** Three faults of the product remain: a delta that was not used, an output
with a needless timestamp in its name, and one convergence of 41 s. Separate attempts on watches found five leaks, which are fixed, beside one that is a known issue.

## The promises

[promises.md](../docs/promises.md) was compared with the requirements, the changelog and the pages of this release's features. It lacked five promises, which it now has:
requests of projects (M25), the keychain (M26), zones (F22), the outputs that a watch holds (A17), and the data directories of all releases (O17).

## Method

Each tool records what clients send and get back on real daemons. All ran on one virtual machine with 32 cores, about nine at a time and beside simulators, at a load average of 100 to 390.

| Tool | Group | Checks |
|---|---|---|
| [Studio history](../tests/histories/studio.py), new | 19 permanent machines on ext4 and 80 Mbit/s, in three sites. Ten are behind two switch uplinks, and two reach only two gateways. Projects, inboxes, two trees and three mounts. In each round a hire enrols, the previous one is removed, its files are adopted and discarded, and the sharer of a crowd fails during sealing | 40 checks of B2, B7, B11, B12, B14 to B16, B18 to B20, L1, L6, L9, M5, M6, M9, M14, M15, M19, M20, M22 to M24, S1, S3, S5, S8, F1 to F5, F12, F14, F20, F21, A4, A7, A15, A16, C13, C14 and O3 |
| [Project history](../tests/histories/projects.py) | 10 daemons, two of them `8964bde`, with restores and rollbacks | M14, M19 to M22, M25 |
| The history test of `8964bde`, unchanged. It is not in this repository | 11 daemons with full, corrupt, emptied and destroyed disks | About 100 checks of the earlier features: jobs, versions, playback, events, storage and the API |
| [Fault test](../faulttest/README.md#result) | All 14 scenarios | [Its promises](../faulttest/PROMISES.md) |
| [Upgrades](../tests/histories/upgrades.py), new | Real daemons of each release, ended by SIGTERM, SIGKILL or a power loss | O9, O17, I15 |

The studio's faults overlap: kills, stops, pauses, power losses of one machine and of all, partitions by machine, switch and site, and an emptied storage device.
[`studio_falsify.py`](../tests/histories/studio_falsify.py) falsifies a record in 40 ways, one for each kind of claim. The checker noticed all 40 in the record of seed 5002.
In that of the first run of seed 5001 it missed one, in a check that was already failing there.

## Results at `25572c7f`

| Run | Requests | Faults | Saved shares | Result |
|---|---|---|---|---|
| Studio, seed 5001 | 6,244 | 202 | 474 | Violations 2, 3 and 4 |
| The same seed, after the correction of 4 | 7,158 | 214 | 586 | Violation 7. None after its correction |
| Studio, seed 5002 | 7,015 | 217 | 544 | No violation |
| Project history, seed 5001 | 1,427 outputs | 49 | | No violation |
| Earlier history test, seed 5001 | 7,853 | 162 | 236 | No violation |
| Fault test, 14 scenarios, seed 5001 | 89,294 | 1,011 | 1,808 | 11 passed. Violations 1, 5 and 6 |
| `random` and `outputs`, the same seed, after the corrections of 5 and 6 | 17,161 | 212 | 467 | Both passed |
| Data directories of `06accbc`, `3583b36`, `62e5c46` and `8964bde`, 7 each | | | 18 each | All whole |
| Rolling upgrade of 19 daemons of `8964bde`, during a crowd of 300 MB | | 19 | 88 | All whole. 16 upgrades interrupted a job, and each job completed |

"Whole" means: the same files, members and jobs; intact copies; every saved file fetched, and the retracted one recovered; nothing shared or delivered again; and no key
for the later joiner, the removed member or an outsider of a project that was created in mid-upgrade.

Each studio had learned two zones of five machines by its end, and two had a further small one. That shows that the faults hit zones. It does not show that the zones were right.

### A half-upgraded crowd

[`mixed_crowd.py`](../tests/histories/mixed_crowd.py): seconds until the last of 19 fetchers has 100 MB, on links that need 10 s. Each run has a new group, and the kinds alternate.
The two topologies ran at once, on six cores of their own, while the other cores were busy.

| Topology | All `8964bde` | Half upgraded, with the sharer | Half upgraded, without it | All upgraded |
|---|---|---|---|---|
| Flat | 12.0, 11.4, 12.4 | 11.2, 11.8, 11.4 | 11.8, 11.5, 13.0 | 11.3, 12.5, 12.5 |
| Two switches of six machines | 26.6, 27.4, 26.7 | 19.3, 18.9, 20.3 | 27.1, 18.6, 17.4 | |

A half-upgraded group does no worse by the median of three. One flat run was 0.6 s slower than the slowest of `8964bde`. An earlier series measured the host, at a load average of 250, and ran out of time:
flat, `8964bde` took 25.5 and 32.3 s, and the mixed groups 17.0 to 28.8 s; with switches, 35.4 and 37.5 s against 25.6 to 35.5 s.

## Installation

At `d974f495`, which has the product of `25572c7f`, `demo` exited 0 from `cargo run --release` in a fresh clone, from the installed Debian package, and after `cargo install --locked --git` with a `file://` URL.

## Violations

| | Check | What happened | Cause |
|---|---|---|---|
| 1 | `versions`: `deltas` | One workstation received 1.07 of a 4 MB version, in one of four measured versions. The limit is 0.5 | **The product; open.** It has the symptom of [a known bug](bugs/versions/replica-receives-whole-version.md), which had so far shown on storage devices. The cause was not traced |
| 2 | Studio: trees | The sharer failed during the sealing of two exports, and the watch shared them again. Two of their five deliveries got a timestamp in the name, although the directory had no earlier version. The bytes were right. The check of `delivery` looks at the plain name, and so failed once too | **The product; open.** Both subscribers had a failed job for that path. By reading, it was still unfinished when the new share arrived, and so reserved the name |
| 3 | Studio: B12 | The 19 digests were first equal 41 s after a heal, at a load average of 390. The other 11 measured rounds at this commit took at most 14.4 s | **Not established.** No device stayed behind: all were `ready`, and their digests changed in every 5 s, so entries were still being written. The tool requires all to be equal at once |
| 4 | Studio: outsiders | A leaver read and shared files in 15 requests | The tool. `remove` had refused, rightly, because the leaver had the only copies of some files. The tool went on as if it had succeeded, and now waits for the removal |
| 5 | `random`: `copy_counts` | A file with `--copies 3` counted as having one pin after one loss. It had two intact ones, and three 14 s later | The test. The damaged machine had taken a pin again, as another's successor, and the check ignored that machine for the whole round. Its pin now counts once a complete audit has found it without one |
| 6 | `outputs`: `stagings`, `output_seeders` | An "interrupted" fetch had its output, and an edit with a restored mtime was not noticed | The test. The subject and the reader held the file's first pin, so their fetches took 0.2 s and transferred nothing. Each round now waits until only storage devices have copies |
| 7 | Studio: inboxes | A member who was added to a project got two files that had been sent to it earlier | The checker. The member had their keys, and `project:NAME` means the present members. The checker used the roster at the send. It now requires such a delivery, and all records pass that; this change had no independent review |

An independent review read the replacements of 5 and 6. It found a hole in the first form of 5: an audit stops once it has enough copies, so a machine's absence from it proved nothing. The recorded history of 5 passes the final form.

## Findings at `1b2c978e`

There and at two later commits, three studios (16,248 requests), 21 runs of the fault test, the other two histories and the same upgrades had these findings.

| Finding | Outcome |
|---|---|
| `seals` expected a share to resume after a power loss that came before the daemon had synced its source, after about 10 ms of processor time. The manual says that such a share fails | [The test now waits for the sync](second-reading-of-tests.md). It accepts the same outcomes, and passes with that seed |
| After [the first fix](bugs/watches/finder-erases-mark-of-delivered-directory.md), an outsider's watch still shared a project's delivered directory in five ways: it was replaced by a version with equal sizes and future mtimes; it was the watched directory itself; or, after its hold, it was renamed and changed, moved into a new directory, or copied | Fixed. Those cases and four further ones then leaked nothing. A rename with a `.DS_Store` before the hold still does, and is a known issue |
| `fetch --no-wait` of an ID prefix had no reply for over 60 s after a removal. By reading, it waited for a republication, and a further retraction had started that wait again | The manual now says from when the 60 s count |
| A SIGTERM during a foreground fetch can log that a stored copy was "lost to a disk error" | Open. By reading, the stop has deleted that fetch's staging before the last checkpoint. Nothing else follows from it |

The review of changed checkers found one gap: the simulator's new check of discards allowed a voided file of a current member. That is closed.

## Not covered

- Scale and speed: B1 and B8 to B10. The largest group had 31 machines, and the largest file 300 MB. The fault test ran for 4 to 13 minutes for each scenario, and not with 36 daemons.
- The keychain (M26), the web page, manifests, `doctor`'s advice, metrics, and site limits under load. Only their own tests cover them.
- Forged entries (B13), which the simulator and the scenarios cover, and secrecy on the wire: no packet was inspected.
- Wrong zones, links with delay or loss, more than two switches, and gateways or mounts in a mixed group.
- Upgrades in steps through several releases, and rolling upgrades from any release but `8964bde`.
- macOS, SMB, NFS and a real sleep.
