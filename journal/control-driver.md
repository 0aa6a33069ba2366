# Driving the replica inside the daemon

## Problem

The replica is one state machine without I/O. The transport and the piece scheduler ask it synchronous questions, such
as whether a peer is current, while it also needs database commits and signature checks that take milliseconds.

## Options

Only the chosen one was built; the comparison is reasoned.

| Option | Cost |
|---|---|
| A task that owns the replica, with a channel for queries | Queries become asynchronous, which the scheduler's state machine cannot use |
| The same task, publishing snapshots for readers | A second copy of the index, and its update logic written twice |
| One mutex, never held across I/O; a driver task executes the actions (chosen) | A long query delays everything else |

Commits and signature batches run on blocking threads and return as events. One commit is outstanding at a time, so
whatever arrives meanwhile shares the next one. Batches of up to 8 signatures [later moved to the driver](heal-during-a-crowd.md).

The remaining cost is that `list` and `at-risk` scan every file under the mutex. That pause is unmeasured for an index of
50,000 files.

## Races found while writing it

- A caller that is cancelled during `reserve_space` would leak its lease. The reservation runs in a task of its own.
- A deletion runs later than the replica's decision. Reservations and free-space reports wait for the deletion queue;
  otherwise a new copy could be deleted, or a stale figure could evict more copies.
- A verification that finishes after its copy was deleted would mark the copy complete. Results of cancelled tasks are
  discarded.

## Measured

30 idle daemons of a debug build on loopback, three sites, no files, over 20 s on a 2-core machine that was busy with
builds (one run): 0.33% of a core per daemon, and 25.5 to 26.2 MB resident, of which 3.1 to 3.4 MB is anonymous memory.
Not measured with 1,000 devices.
