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

## At full size

One generated index on a 32-core VM beside other benchmarks, median and range of three trials. The two builds ran half an hour
apart, not alternately, and differ by other work too. The later one, 7002056, also sorts rows of 48 bytes instead of whole views,
and `--json list` prints the daemon's reply without decoding it. The code before all these changes was not run at full size.

| Work | First run | 7002056 |
|---|---|---|
| Restart | 0.87 s (0.83 to 0.89) | 0.73 s (0.57 to 0.80) |
| `list WORD` | 63 ms (57 to 94) | 42 ms (33 to 47) |
| A page of 100 files | 106 ms (103 to 114) | 57 ms (45 to 73) |
| Full `list` | 720 ms (628 to 761) | 288 ms (233 to 298) |
| Peak RSS after starting empty | 126 MB | 141 MB |
| File sizes after starting empty; with the tenfold history | 143 MB; 292 MB | 163 MB; 604 MB |

The last two rows are a regression whose cause was not isolated. The audit record, which was merged at about that time, is the first suspect.

Compaction does not make the cost independent of the history: with ten times the entries and removals, 91 MB is retained instead of 47 MB.

| Retained MB | `Admit`, `Remove` | `Rekey` | `Share` | `Holdings` | `Retract` |
|---|---|---|---|---|---|
| 5 million entries, 100 replacements | 1.5 | 1.6 | 23.8 | 18.3 | 1.0 |
| 50 million entries, 1,000 replacements | 7.0 | 16.6 | 33.6 | 25.8 | 7.7 |

The next step is to keep old epochs and the entries of removed devices on disk only. An unfiltered page also rises to 243 ms there, probably
because each share of a removed device is looked up in that removal's survivors; it was not profiled.

In the `seed` and `unseed` storm on 1,000 daemons the median node sends 2.7 kB/s, but p99 is 7.9 kB/s against a target of 5. The run does not say which
nodes those are. Candidates are the 45 nodes that ran the commands and dialed other sites, the holders of the files, and the nodes with most subscribers.

## Not changed

| Finding | Why it stays |
|---|---|
| A rejoin peaks at 34.5 MB RSS against 23 MB after a restart. With `MALLOC_ARENA_MAX=1` it peaks at 28.6 MB, so half of the excess is memory that glibc does not reuse across threads | One arena would also serialize the allocation of piece buffers, and that cost was not measured |
| Admissions in ID order can overflow the pool for unknown authors | It was seen with 2,000 replacements, and cost a second delivery of 8% of the entries. The session repeats its traversal by itself |
| A full list is built in memory, about 17 MB of JSON for 50,000 files (computed) | It is transient, and pages avoid it. Streaming the reply is the next step |
