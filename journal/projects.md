# Projects

## The problem

Every member got the key of every file, so a freelancer who joined for one film could read all later ones, and a title in a file name reached 600 people.
A project has to withhold keys, names and tags, while all devices keep one index, and while releases that know no projects stay in the group (I15).

## One index

| Option | Verdict |
|---|---|
| A log for each project | Outsiders could not pin or relay, so a project of three laptops would have no storage device. Each project would need its own synchronization |
| A new kind of `Share` | An earlier release would neither list nor repair the file, and its index would differ |
| **An ordinary `Share` with a placeholder name, and extensions in the place of direct wraps** | Chosen. An earlier release regards them as wraps for devices that do not exist |

An earlier release inside the project would then have opened the key, and its `reshare` would have given it to the whole group. So the associated data of a project's wraps differs,
also for the keys that a new device inherits. Such a device reads nothing until its upgrade, which is the safe error.

## The roster

| Option | Verdict |
|---|---|
| A generation number for each member, of which the highest wins | A share would record the generation that it saw. A stolen admin could then sign an addition with an earlier number, and the automatic `Grant`s would give it every key since |
| **Updates cite their predecessors by hash** | Chosen. A share cites the latest ones, which fixes its roster for good, and nobody can backdate an update |

An automatic `Grant`, after a reinstatement for example, goes only to members that are on both the cited roster and the present one.

A removal by any admin device counts, even a void one. A rejection by an earlier release cannot tell an honest removal from a thief's, and the opposite rule would give keys to a member whom an admin had removed.

## Keys

A project uses the group's [epochs](key-epochs.md), with the roster in the place of the current devices. Only `Rekey` epochs qualify: the epoch of an admission is known to the
admitting admin, who may be an outsider.

## Saving

`saved` needs a key receipt from another machine, and placement chooses among all devices. So the sharer also asks eight devices of the roster, from the `Offer` on.
In the replica tests' cluster of 40 devices, with a project of two, 64 saves of each kind over 8 seeds took these simulated times:

| Audience | Median | Maximum |
|---|---|---|
| The group | 0.36 s | 0.44 s |
| The project, with only the probes of placement | 2.16 s | 8.04 s |
| With probes of the roster | 0.38 s | 1.14 s |
| And with a holder that answers again when an epoch arrives | 0.40 s | 0.48 s |

The slow saves of the third row were each the project's first. Its `Rekey` arrived after the `Share`, and the holder waited for the next request.

## Names

The catalog is the only module that opens a name. The paths on which one could have left a device needed separate work:

| Path | Resolution |
|---|---|
| `recover NAME` sent the name to every device | Once the group has a project, it lists the pins and then asks by ID |
| Witness replies are read from the audit record, by an earlier release too after a rollback | `file_name` stays the placeholder, and `private_name` is a field of its own |
| An unreadable file may have the name of a readable, older one | The name is refused. Choosing the readable file would deliver an old cut without a sign |
| Anybody can sign a `Share` that names a project | Such a file has no `project` in lists, and no filter or subscription of the project selects it |

## Evidence

| Check | Result |
|---|---|
| Fault simulator, release build, with rosters that change under every fault | 1,000 seeds in two runs, 10,717 saves and 11,330 checks of an outsider against a file: no violation |
| Log properties against the naive fold | No difference. One early failure was the harness's: it signed a `Share` without its `Offer` |
| The real `62e5c46` and `8964bde` binaries in a group with a project | They list, pin, repair and compact the file, and can neither fetch nor reshare it |
| `year --project`, 2 seeds of 7 days | No outsider unwraps a key. A build that shares the same files with the group fails in both seeds |
| Fault test, `projects`, seed 1, debug build, 9 daemons for 395 s | 95 faults, 52 roster changes, 117 project files, 314 fetches of them, and 193 by outsiders, which all failed: no violation. The author of the feature also wrote these checks |

## A second check

An independent test listed the promises M19 to M22 and those of the guide, and wrote `tests/histories/projects.py`. It runs 10 debug daemons, two of them `8964bde`,
with three overlapping projects. Its clients share files, directories and versions, export to a watch, subscribe, send, play, reshare, retract and recover.
It searches each data directory, log and reply for the markers of names, tags and content.

| Seven runs of seeds 1 to 5, 26 rounds, at a load average of 100 to 300 on 32 cores | Count |
|---|---|
| Faults, and the restores and rollbacks to `8964bde` among them | 229; 17; 20 |
| Stolen admins whose changes spread and were rejected | 5 |
| Project files; outputs and playbacks compared with their sources | 595; 5,445 |
| Fetches by outsiders after a round, which all exited 5 | 1,319 |
| Fetches by a name that several cuts have | 1,174 |
| Bytes searched | 21.8 GB |
| Leaks, wrong cuts, and saved files that were no longer listed | 0 |
| Fetches by members that missed the checker's timeout of 8 s | 7, in four runs |

Seeds 1 and 2 ran before the fixes below. The seven slow fetches had all made progress. Five were of 21 to 24 MB. Two were of one file of 3 MB, and their cause is not known beyond the load.
The timeout was not changed, so the script can fail on a busy host.

The first runs of seeds 3 and 4 also reported a member without a key. The checker was wrong: it had removed that member from the project within 3 s of its reinstatement,
before the automatic `Grant`. It now requires those keys before the next change, and both seeds were repeated. They owed 4 keys, which arrived. Nobody else has reviewed that change.

**The random history found no leak. Combining two features by hand found five bugs:**

| Bug | State |
|---|---|
| [A watch on an outer directory shared a project's exports](bugs/projects/outer-watch-shares-project-exports.md) | Fixed |
| [A restore took the project from a watch](bugs/projects/restore-revives-audience-of-watch.md) | Fixed |
| [A restored sharer used the roster of its backup](bugs/projects/restored-sharer-uses-earlier-roster.md) | Fixed |
| [A slow clock made a name select an earlier cut](bugs/projects/slow-clock-hides-later-cut.md) | Fixed |
| [An earlier release gives a new version to the group](bugs/projects/earlier-release-replaces-project-file.md) | Fixed |

After the fixes, the fault test's `projects` with seed 7 had 47 faults, 51 project files and 60 fetches by outsiders, and no violation. A second reading of its checks:

| Check | Can it pass with nothing checked? |
|---|---|
| `projects` | No, it requires five counts above 0. But it excuses a sharer that a restore may have affected, searches for no tag, and has no watch or `project require` |
| `seals` | No. It requires a save after an interruption, and a seal without a fetch is a violation |
| `deliveries` | Yes, in a run without a `verified` row; two of three other histories had no row. It also accepts the state from the start of a fetch: with every row of a history set to `verified`, it reported 2 of 10 |

## What remains

- No full year has run with `--project`. Its one project always includes the founder, so it does not test the loss of a whole roster.
- A name is refused while its project has any later unreadable file. A member who has left a busy project therefore needs IDs.
- The cost of a first `list` with tens of thousands of project files, each of which needs an unwrap, is not measured.
- The second check does not count deltas or resumed shares, and has no requests. `delivery` tells an outsider that has tried a fetch to ask for a `reshare`, which would not help.
