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

## Second round

Generating the tenfold index took 13 minutes, mostly to sign shares, retractions and holdings that compaction then dropped. Instead of
spreading that over cores, `--defer-signing` signs a device's state only before its removal, a week before the end and at the end. It
takes 97 s, and 26 s for the reference history. The retained shares, holdings and retractions are within 3% of the table above.

Medians; each cell is the reference history, then the tenfold one. The builds did not run alternately, and the changes within a step
were not measured separately. From step 1 on, file sizes are read before the daemon stops.

| | Before | Step 1 | Step 2 | Step 3 |
|---|---|---|---|---|
| Retained MB | 47; 91 | 46; 79 | n/a; 79 | 44; 56 |
| Restart, s | 0.73; 1.58 | 0.65; 1.22 | n/a; 1.17 | 0.67; 0.83 |
| RSS after a restart, MB | 109; 192 | 97; 154 | n/a; 156 | 96; 117 |
| RSS after starting empty | 141; 227 | 132; 191 | n/a; 167 | 106; 126 |
| RSS after a rejoin | 163; 251 | 135; 191 | n/a; 179 | 121; 142 |
| RSS added by full listings | 43; 62 | 3; 2 | n/a; 3 | 3; 3 |
| File sizes after starting empty, MB | 163; 604 | 114; 221 | n/a; 221 | 114; 114 |
| A page of 100 files, ms | 57; 243 | 30; 32 | n/a; 27 | 25; 25 |

| Step | Change | Aimed at |
|---|---|---|
| 1 | A [key tree](key-epochs.md#a-deeper-tree) | Retained bytes |
| 1 | No second copy of each entry ID and file ID; no holder rows for removed devices | RSS after a restart |
| 1 | The driver runs on the thread that loaded the log, and copies each entry there, so glibc reuses the memory of compacted ones | RSS after a rejoin |
| 1 | Long listings are streamed | RSS of listings |
| 1 | File states are cached with the digest's shards | The page |
| 1 | The database appends entries under sequence numbers | File sizes |
| 2 | Database writes share the entries instead of copying them; audit records are encoded one at a time | RSS during a catch-up |
| 3 | [Finalization](finalization.md) | The tenfold history |

**The audit record was the wrong suspect for the 604 MB.** Its 20 MB explain the step from 143 to 163 MB. redb's source shows that it doubles
its file when it runs out of pages, and 604 is twice 292 plus those 20. With random keys, each transaction of a bulk load copies most
pages. The file still grows by doubling, so its length can be up to twice what it uses: 294 MB long and 183 MB allocated in one case.

A daemon that starts empty now takes 4.3 s for 48.6 MB, of which the link needs 3.9 s. Signature checks are the largest item in a profile of the catch-ups.
The next step for memory would be to keep signatures and group IDs on disk only, about 9 MB (computed).

## 10,000 devices

A log of that size has 420 MB of entries, so 10,000 replicas do not fit any machine. Their ID tries alone would take 300 GB. The trie is now
copied on write, and 36 devices run the whole replica. Each device still has its own device list.

The first full run failed its check that sleeping writes no entry. The scenario had sent `Seed` before the fetch, unlike the daemon, and such
a copy is announced up to 80 s later in a large group, so entries of the previous phase were probably still appearing. The same mistake made
the storm look five times cheaper. The scenario now fetches first and waits for 90 s without an entry; the last one comes 4 s after the storm.

## Replaying the tenfold history

The single-threaded replay of 50 million entries did not finish in 70 minutes. 95% of them are `Holdings`, so the generator now keeps
the slots itself and leaves those entries unsigned. Workers sign and verify them, and one thread folds. On 32 cores, several runs at once:

| Version | Result |
|---|---|
| A thread for each batch | 142 s for the reference history. The generator spent 40% of its time in the kernel, much of it on futexes |
| The generator frees its own batches | Still over 75 s. 23% of the generator went to field inversions: dropping a copy of a signing key costs one |
| Shared keys, and a pool of 12 workers | Still over 136 s, with 41% in futexes. On two cores that contention had not shown |
| The same with `glibc.malloc.tcache_count=0` | System time fell from 18% to 5% of the host, and the fold thread is 90% busy |

I had blamed frees by other threads, and then thread creation. The likely cause is that glibc's thread caches pass chunks of the generator's
heap to the workers, which then take its lock. The last version's three tenfold runs had each used 50 CPU minutes after 8 minutes, 430 s of
them in the fold, when the VM had to be returned. Ten times the reference history's fold is 428 s, so they were probably near the end.
A later run on ten cores finished in 12 minutes, with 611 s in the fold. The single fold thread is now the limit.

## Queries and the replica lock

A listing or a lookup by name held the replica's lock for its whole scan, and transfers take that lock too. The 256 cached shards are now
reference-counted, so a query clones 256 pointers and scans without the lock. The gain was not timed. `list_files_at_risk`, and rebuilding
the shards that changed, still hold the lock.

## The release

Beside the fault test and a replay, `1d92fb3` restarted in 1.08 s and searched in 55 ms, which miss their targets. Alternate runs on an
idle host show no such regression. Medians of three:

| Commit | Restart, s | Rejoin, s | Empty start, s | Peak RSS, MB | `list WORD`, ms | Full `list`, ms |
|---|---|---|---|---|---|---|
| `5507327` | 0.57 | 2.90 | 4.27 | 117 | 23 | 164 |
| `1d92fb3` | 0.58 | 2.96 | 4.26 | 119 | 25 | 160 |
