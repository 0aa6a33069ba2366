# Retracted files are lost to a second fault before their repair

Found by a load and a checker for the core, in four recorded histories of 15 minutes at `b86415c`. They had
68,473 requests. None reported a lost live file, a wrong byte, a wrong cut or a leaked key. Seed 3 passed.

## How it showed

In seed 1, one device's store was deleted, which left 89 retracted files with one copy. Their other holder's store was
deleted 35 s later, and nine of them were not repaired by then. Two more were lost. One of those was traced, to a deleted
database and a corrupt store 16 s apart.

In seed 2, at least 20 retracted files were lost. At least 16 had one copy after a disk was emptied, on a device that was
removed by force within about a minute. Three had had one copy for over 60 s when that disk was emptied. Why those three were
not repaired was not traced.

## Cause

Mostly two failures before a repair, which is a stated limit. The load waits only for the repair of live files before its
next disk fault. A holder repairs its retracted files one at a time, so that live files get the bandwidth, and a removed
device uploads none.

Reading the code gave three more causes, which fit the files that waited for over a minute:

- All files had one retry delay. A single file that could not be placed held it at 5 minutes for every other failure.
- A device reported its losses one at a time, and waited for each repair, so all its holders together repaired one file at a time.
- Each file dialled a dead storage device again, and waited for the timeout.

## Fix

`RetentionQueue` in the replica schedules this work with the order of the ordinary queue, and a delay for each file. Uploads get those of the 8 slots that
the transfers of live files leave. A report is recorded as a fact, from which the ordinary task follows, so no lock is needed and
the repair outlives the reporter's connection. A device that has timed out is skipped for 30 s.

| Option | Why not |
|---|---|
| No slot while live files take all 8 | The repair of live files can take hours, exactly when holders have died. One upload always runs, as before |
| Slots for reports too | Two devices that report to each other would hold all slots, and wait for each other's uploads |
| Recording a report without an own copy | Two holders that have both lost theirs would end each other's delays, and report in a loop |

## Other attempts and what remains

Seed 2 also had fetches and recoveries without a key, and a share that stayed pending for that reason. The first ones follow
shares in a partition, as in [the known bug](../keys/member-misses-key-of-later-share.md); the others were not traced.

Seed 15 reported two retractions that `--undo-since` had kept. They were 17 and 18 s old, and the load had passed 14 s, so
the product was right.

A removed device still uploads no retracted file. The simulators do not model these uploads.

## Test

`tests/scenarios/retention/repairs_retracted_files_in_parallel.py` saw at most one upload at `8964bde`. The queue has unit tests.
