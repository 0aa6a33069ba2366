# The reference index on real daemons

## Problem

The log alone took 0.96 to 1.24 s to load the reference index and 260 ms to list it, against targets of 1 s for a whole restart
and 50 ms for a filtered list. Nothing had been measured with the database, the network and the API.

## Method

`reelswarm-sim reference` writes data directories, and `bench.reference_index` runs daemons in them.

- Signing 50 million entries would take most of an hour. The generator therefore applies every change but signs a device's
  holdings once per 4,096 changes. Files may land in other slots than they would one by one. `reelswarm-sim replay` signs each entry.
- A daemon cannot serve an uncompacted history, so the replay is measured in one process, without a network or a disk.
- The generated database is written in one transaction. Only the one after a rejoin has been through deletions.
- The first version ran two daemons. The server was then isolated, and pulled the client's superseded entries: the client sent
  2.7 MB and received 2.9 MB. With a third daemon that keeps the server ready, it sends 0.18 MB. An isolated device still pays this.

## Changes

Measured on a tenth of the index (200 devices, 5,000 files, 100,000 pairs). Times are the daemon's CPU time in three alternating
runs on a busy 2-core machine. The two binaries are 15 minutes of other commits apart, and the changes within a row were not
measured separately.

| Work | Change | Before | After |
|---|---|---|---|
| List by sharer | Filter a view borrowed from the entry; skip the search of permanent retractions | 7.2 to 11.4 ms | 3.9 to 4.2 ms |
| A page of 100 files | The same; select the page before sorting and copying | 10.8 to 15.5 ms | 4.9 to 6.0 ms |
| Full list | The same; hexadecimal IDs without an allocation | 17 to 25 ms | 10 to 14 ms |
| Start to first `status` | Invert the holdings with one sort; take entry IDs from the database | 69 to 82 ms | 66 to 73 ms |

I expected the sort to save a third of the start. At this size its gain is within the noise, and peak RSS rose by 0.6 MB. The profile
showed that it decoded every slot a third time, and that about a third of a search was spent where it first reads each entry. The sort
now takes its pairs from the fold, and a search touches the entries of a shard before it decodes them. Neither is in the table.

## Not changed

| Finding | Why it stays |
|---|---|
| A rejoin peaks at 34.5 MB RSS against 23 MB after a restart. With `MALLOC_ARENA_MAX=1` it peaks at 28.6 MB, so half of the excess is memory that glibc does not reuse across threads | One arena would also serialize the allocation of piece buffers, and that cost was not measured |
| Admissions in ID order can overflow the pool for unknown authors | It was seen with 2,000 replacements, and cost a second delivery of 8% of the entries. The session repeats its traversal by itself |
| A full list is built in memory, about 17 MB of JSON for 50,000 files (computed) | It is transient, and pages avoid it. Streaming the reply is the next step |
