# Review before the first release

## Problem

After a release, the stored formats have to last, and tests find only the faults that their authors imagined. So a model
that did not write the code reviewed it. This is not an external audit. The outcomes in the first table are those at `583c8ba`;
a [second](#second-review) and a [third review](#third-review) followed, and closed most of what is open here.

## Method

The review was by reading only. It built nothing and reproduced no finding; the authors of the fixes wrote the tests.

1. At `ccd6be6`: the cryptography, the log, the state machines, the store, the transport, the control plane, jobs,
   rules and the web page's guard, against the promises and invariants.
2. The structure: duplicates, dead code, import cycles and vocabulary.
3. Every change to the daemon and its libraries up to `583c8ba`, and the lines that were removed or changed in existing
   tests and in the fault test's checker.
4. The manual, against the code.

Not read: the command line crate, the web page's scripts, the MHL writer, the benchmarks, the crowd and large-group
simulators, and most new tests. The clock behind `Instant` and the socket options of `socket2` were checked against
documentation or source. Other statements about libraries and system calls were not checked against their documentation.

## Findings

| Severity | Finding | Outcome |
|---|---|---|
| High | `Instant` does not count sleep, so only SIGSTOP triggered the suspension logic. A woken laptop stayed `ready` with an old index, and could wrap a key for a removed device | Fixed: a jump of the wall clock adds a bounded step. No test puts a machine to sleep |
| High | `remove` checked only files with two pins, so removing both holders in quick succession lost a saved file | Fixed: any last copy needs `--force` |
| High | A holder whose store volume failed still answered pings, and counted as a pin indefinitely | Fixed: it withdraws its copies |
| High | A hexadecimal name was also an ID prefix. Among 50,000 files, some ID starts with the card name `A001` with probability 53%, so `fetch A001` was ambiguous or fetched another file | Fixed: a name takes precedence, and a prefix needs 8 digits |
| Medium | After the loss of the database, a stale first peer made a device drop its pins without a handover | Fixed |
| Medium | A transient read error discarded a piece's metadata permanently | Fixed: repair and `recover` reread it |
| Medium | One unreadable copy kept the daemon from starting | Fixed |
| Medium | A subscription lost a file if its volume was not mounted yet | Fixed: its jobs are retried |
| Medium | The metrics port accepted unlimited connections | Fixed |
| Medium | One peer could take every coordinator slot and pending open | Fixed: an eighth each. Swarm messages still have no rate limit |
| Medium, format | The handshake had no version negotiation | Fixed |
| Medium, format | An unknown swarm message closed the link | Fixed: it is ignored |
| Medium, format | A removal by this version would have voided the target's entries of a later version | Fixed |
| Medium, in new code | A finalized device whose removal was voided could accept pins that it could never announce | Fixed: it acts as removed. Others still count it as current and wrap keys for it, until it is removed again |
| Low | A used token worked again after the inviter's disk was restored | Fixed, unless the inviter's first peer lacks the admission too |
| Low | An `Offer` and its `Share` could differ in size or kind | Fixed: the fetch fails |
| Low | 64 stalled jobs blocked the queue | Fixed: they rotate |
| Low, in a fix | `recover` refused a copy before it reached the new reread | Fixed |
| Low | macOS lacked `TCP_NOTSENT_LOWAT`; the piece size's constants read as tunable | Fixed |
| Low | Nobody can retract or reshare a removed member's files, so their pins are permanent | Open, by design; documented |
| Low | With a rate limit, a received message waits behind small pieces | Open |
| Low | The swarm engine takes the replica's lock on the event loop, so a long query delays transfers | Open |
| Low, in new code | Any stall of the event loop over 3 s closes all links, not only a suspension | Open |
| Low | A write through an existing memory mapping may change no timestamp, so sealing can miss it | Fixed by a [second read](sources-and-outputs.md#writes-that-advance-no-timestamp) |

No fault was found in the cryptographic constructions, the key cover, the lane framing, the confirmation of pins or the
web page's guard.

Dead functions and most duplicated helpers were removed. `durability` and `replica` still import each other, as do `audit`
and `control`. Names and prefixes are still resolved in two places, with minimums of 8 and 6 digits.

## Tests

No existing test was weakened. Two that had been weakened earlier were restored: the bound with frozen fetchers, and the
2,000 files under a descriptor limit. The tests of floods, rekeying, takeover receipts and the connection limit were
replaced along with their mechanisms, and are as strict. The fault test now passes `--force` to `remove`. Its new directory
fetches have one exemption: staging may remain on a node whose store was destroyed.

## What the tests had missed

Each high finding lay where a test substitutes something for reality: SIGSTOP for sleep, a restart for a failing volume, one
removal in each round for several, and a few files for 50,000.

## Suggestions that were not followed

- **A finalized device should never be current.** That would void the admissions that it signed whenever its `Remove` has
  not arrived.
- **Read a clock that counts sleep.** The bounded step detects sleep too, and keeps sleep from consuming a grace period.

## Second review

A model that had written none of the product read what the first review had left: the command line crate, the web page's
scripts, the MHL writer, the job queue and the API handlers, at `5507327`. It then read the changes to the daemon up to the
release, the lines that were removed from tests, and the manual. It again reproduced no finding. It checked `tempfile`,
`roxmltree` and `ascmhl` against their sources.

Not read: the benchmarks, the simulators, the bodies of most new tests, and most of the code that was moved when the
synchronizer was split.

| Severity | Finding | Outcome |
|---|---|---|
| Medium | `tempfile` creates a directory with mode 0777 less the umask, so `demo --file` left plaintext that other users could read | Fixed |
| Medium | `--mhl` took manifests without a chain file for an empty history, and so did not check the card | Fixed |
| Medium | `--mhl` exited 0 although a nested card that the manifest refers to was missing | Fixed |
| Medium | A failed `--mhl` left new generations in other cards, and an empty `ascmhl` that the reference tool refuses | Fixed: every history is checked first |
| Medium | The text of `list` showed ages by the local clock, so it was not byte-identical | Fixed |
| Medium | A job whose entry never arrives cannot be cancelled once another file is at its path | Open: the error now says to move that file |
| Medium, in new code | A release demanded rereads but gave up after 15 s. With many large surplus pins, a drain would never have ended | Fixed. The tests had missed it because their rereads took no time |
| Low | Jobs were pruned by ID, so a long one could vanish as it finished | Fixed |
| Low | A watch took an existing item that it could not inspect for a new one | Fixed |
| Low | The deletion of the root key was not synced; `restore` and `recover` refused other spellings of a name | Fixed |
| Low | The page kept backslashes in a suggested name, and dropped errors and pending shares for newer ones | Fixed |
| Low | `--mhl` wrote a manifest without hashes for an ignored name, and left one behind if the chain could not be written | Fixed. A crash between the two writes still leaves it |
| Low | A resumed manifest step hashes what is at the path by then | Open |
| Low | The client exits 3 if a publication ends over 10 s after `--timeout`, and the output then appears | Open: the error now says so |
| Low, in new code | The smaller flood allowance slows a member with many devices, and a device can become `ready` after refusing entries | Open; documented |

The review missed a defect of the job queue that the [fault test](fault-testing.md#a-completed-job-that-ran-again) then found.

No user's text was found to reach a page, a terminal, CSV or XML unescaped. The clock helper, XML escaping and the atomic
write of a small file are each written twice, in different crates.

No test that predates this review was weakened. The tests of the flood allowance and of a restored inviter were replaced along
with their mechanisms.

## Third review

Two more models read all source except most tests at `b1c8ca1`, now including the simulators and benchmarks. Another read the fixes and
reproduced four of its findings. The open findings of the second review were closed first:

| Finding | Outcome |
|---|---|
| A job for an unknown file cannot be cancelled | It can, unless the entry or a complete copy exists. A durable record before each publication would be exact too, but a full disk would then fail the job |
| A resumed manifest step hashes whatever is there | The job records a fingerprint of its output without `ascmhl`. The digest cannot serve, since an interrupted manifest changes a directory |
| A crash leaves a manifest that the chain does not list | The next write deletes it, or refuses if another tool wrote it |
| Exit code 3 before the output appears | The client waits while the daemon answers. A suspended daemon can still cause it |
| The clock helper, XML escaping, the atomic write and three token buckets | One of each |

| Severity | New finding | Outcome |
|---|---|---|
| Medium | `drain` said "can be retired" during sealing, and with a restored database | Fixed. My first fix still accepted an isolated device, and its test ended in exactly that state |
| Medium | An outage of the store ended a scrub pass as if it were complete | Fixed |
| Medium | libtorrent had 2 disk threads instead of its default 10, and its seeder's hashing was timed against the manual's word | Fixed and measured again. With 10 threads it was no faster |
| Medium | No real run supported the simulated 60 GB figure | [Measured](separate-machines.md), which changed the mesh window |
| Medium | The simulator's forged admission was malformed, so it never tested authority. Rereads never ended in the large group | Fixed; no violation appeared |
| Medium, in a fix | The check for unlisted manifests ran after nested histories were written | Fixed |
| Low | Tags were trimmed in some places; two sets of unsafe characters and two minimum prefix lengths had diverged | One of each |
| Low | `at-risk` held the replica's lock for all files | It takes 256 at a time. `remove` still holds it for all of a member's copies |
| Low | A `seed`, `unseed` or `drain` that fails on a full disk takes effect later | Open; documented |

Dead fields and exports were removed, and five files were split. `control` and `transfer` still import each other. Live files and short
lists still have separate resolvers: the first searches a snapshot without allocating.

Three further reviews covered only the [release of pins](receipts-and-pins.md#when-one-members-pins-suffice). Two small findings were closed with them.
The scrub checks the store only after an error. `may_have_fetched` still opens the copy, because its summary reports an unreadable copy as incomplete.
