# Retracted files are lost to a second disk fault during their repair

Found by a recorded history of the tester of the core, seed 1, at `b86415c`.

## How it showed

One device's store was deleted, which left 89 retracted files with one copy. Their other holder's store was deleted 35 s
later, and nine of them were not repaired by then. Two more were lost to a deleted database and a corrupt store, 16 s apart;
one of these two was traced. No live file was lost.

## Cause

Two failures before a repair, which is a stated limit. The load waits only for the repair of live files before its next disk
fault. A holder repairs its retracted files one at a time, so that live files get the bandwidth.

## Fix

None. Parallel repairs would shorten that time, and were not tried.

Seed 15 reported two retractions that `--undo-since` had kept. They were 17 and 18 s old, and the load had passed 14 s, so
the product was right.

## Test

None in this project. The tester's load and checker are not part of it.
