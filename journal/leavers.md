# The files of a member who has left

## The problem

Only a sharer can reshare or retract its files. A leaver's 500 files therefore stayed pinned for good, and no later joiner could read them. The [earlier answer](finalization.md) was an archive device,
which had to be set up before the removal, and kept a former member in the group. It did not help after a theft or a dismissal.

The rule itself has to stay: nobody signs for a current member, and nobody gets an earlier key until the file is shared again.

## Adoption

| Question | Option | Verdict |
|---|---|---|
| What it is | A change of owner, or a `Grant` by another member | Earlier releases ignore either, so the keys and the lists would differ |
| | **A new share, with an extension that names the original** | Chosen. Every release reads it |
| Its source | A fetch into a temporary directory, and a share of that | It writes plaintext, and a directory would lose what the adopter's volume cannot store |
| | **The stored ciphertext, decrypted piece by piece** | Chosen. The packed stream and the record are the original's, and the digests must be equal. The original is the base of a delta |
| Its progress | A local record of each run | It is one more state that a restore takes back |
| | **The log: a file with a listed adoption is skipped** | Chosen. A restart abandons only the file that was being sealed |
| Its time | Now | A member without the key of a later cut would get the adopted older one [by its name](projects.md#names) |
| | **The original's** | Chosen |
| Versions | A copy of the original's link | Its ancestors name the original IDs, so earlier releases would see a fork at each version |
| | **A link to the adoption of the nearest adopted ancestor** | Chosen. A stack is adopted up to its latest version or not at all, since `--latest` would otherwise give an old cut |

A name is ambiguous until the discard. Preferring the adoption was rejected: any member can claim one, and could so take over a name.

## Discard

| Option | Verdict |
|---|---|
| A `Revoke`, and a new kind of entry that frees voided files | The first design. The two can arrive apart, and the second would apply again after a `restore` and a later `--undo` |
| **A `Revoke` with a marker among its entry IDs** | Chosen. It is one entry, which every release since `62e5c46` folds into the same list. It inherits the rules of a `Revoke`: it needs the removal that it cites, ends with it, and frees nothing while either is unconfirmed |

A discarded file has the state `Retracted`, with its entries in the log, as after a sibling's retraction. The grace period, the repair of retained pins, `recover` and the checks of `remove` needed no new code.

The removal has to be that of the member. Removals of all its known devices do not cover one whose admission arrives later, and an earlier release would hide the files of that current member.

I first meant `restore` to refuse every discarded file. But the removal of a stolen admin keeps the discards that had arrived, and nothing else would undo them. It now asks the holders, and refuses if none has a copy.

## When a replacement is saved

Only the adopter has the receipts, and the admin and the holders are other devices.

| Option | Verdict |
|---|---|
| Count the adoption's pins in the log | Two pins are not `saved`, which also needs the entry at two other members and a key on another machine |
| Ask the adopter | Its silence would be no answer, and each holder would have to ask |
| **The adopter publishes a `Grant` without a key once it is saved** | Chosen. It is compacted with the file |

`discard` refuses while an adoption lacks that report. Across a partition the admin may not have seen the adoption, so each holder checks again when its grace period ends.
Making the file's state depend on its adoptions was rejected, because one file's entries would then invalidate the cached state of another.

Two gaps showed while the fault test was written. Between two files of one `adopt`, nothing was pending, so the reports now wait for the end of the command. And the preview of `discard`
called a file adopted while its adoption could still fail, so it now names only saved ones.

The first scenario had a file with four copies in a group that the removal had reduced to three devices. Its adoption could never be saved, so the copy count is now limited to the devices.

## Evidence

| Check | Result |
|---|---|
| Log properties, 24 histories with discards by two admins, one of which is removed | Equal to the naive fold in every order |
| Fault simulator, seeds 0 to 199 | No violation, but only 15 adoptions and 4 discards |
| The same with [more removals of members](leavers-simulator.patch), seeds 1000 to 1047 | 33 adoptions, 28 discards and 53 expired pins. Seed 1004 failed through the oracle, which expected a link to another member's adoption that arrived after the offer was signed. It now considers only the adopter's own, and that seed passes |
| Fault test, `leavers`, seeds 1 and 2, debug build, 8 daemons for 714 s | 78 faults, 48 adoptions, 53 `adopt` commands that lost their daemon, 18 discards refused for a pending adoption, 6 wraps: no violation |
| The real `62e5c46` and `8964bde` | They read an adoption, block a discard, and after a rollback have the same index |
| Four debug daemons on one host, at a load average of about 100 on 32 cores, one run | 501 files of up to 20 kB: 102 s to adopt and save, 1.3 s to discard. 400 MB: 24 s to adopt from a local copy, against 13 s for its first share |

The author of the feature wrote all of these checks.

## A second check

An independent test took the promises from M14, M19 to M22, [the manual](../docs/leavers.md) and the guide, and followed the procedures for a leaver and a wrap.
The author's tests passed although the following were wrong, because each tried one feature with a complete adoption.

| Finding | State |
|---|---|
| [An interrupted adoption made an older cut the latest](bugs/leavers/partial-adoption-gives-older-cut.md) | Fixed |
| [`adopt` gave a freelancer earlier files after `project require`](bugs/leavers/adoption-ignores-required-audience.md) | Fixed |
| [A name selected an older cut, in two ways](bugs/leavers/names-select-older-cut.md) | Fixed |
| [A project's subscription missed a file and its adoption](bugs/leavers/subscription-misses-adoption.md) | Fixed |
| [`discard` took a file that a running `adopt` had not begun to seal](bugs/leavers/discard-precedes-first-adoption.md) | Fixed while the adopter answers |
| [`audit` showed a `restore` as a removal](bugs/leavers/audit-shows-restore-as-removal.md) | Fixed |

These held on real daemons: a new member with the leaver's name; an adoption of an adoption; an adopter that dies while it seals and is then removed; a discard by an admin who is then removed and rejected,
with a later `restore`; `recover` inside and outside the project; and a rollback of the adopter to `8964bde`, which could neither replace nor reshare the project file, and did not run its project's watch.

`tests/histories/departures.py` adds two rounds to the [independent history](projects.md#a-second-check). During the faults, a member is removed, six devices adopt its 18 files with short timeouts, and two admins
discard each file at the first sign of its adoption. A hire's request is accepted by some sharers, and then the project is closed. Every device is upgraded for these rounds, and the faults still roll two of them back.

| Seed, with the fixes, debug build | Faults in all five rounds | Adoptions read by exactly their audience | Discards during faults | `--latest` of an adoption: outputs; errors | Wrapped files | Violations |
|---|---|---|---|---|---|---|
| 1 | 54 | 15 | 12 | 23; 6 | 77 | 0 |
| 2 | 39 | 15 | 5 | 10; 1 | 30 | 1 |

The violation was in the second round, before any leaver. A member's fetch reached its timeout of 8 s at 21.6 of 24.1 MB, at a load average of 82, and another device later fetched that file in 7.9 s.
The overloaded host is the likely cause, but that is not proven. The limit is unchanged, and the seed was not repeated.

## What remains

- Files are adopted one after another, without overlap of a download and a seal. No release build and no file of full size has been timed.
- `adopt` ends with its client, and a large file starts again after a restart.
- `remove --undo-since` does not undo a stolen admin's discards, so each file needs a `restore`.
- A member can block the discard of a file with an adoption that it never saves. The error names that share, and removing the member and discarding it ends that.
- The fault simulator seldom has a removed member with files, unless the patch above is applied.
- The year simulator has no adoptions, and the fault test removes the member while no fault is active.
