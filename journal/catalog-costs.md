# Costs that follow the change

## A storage device

With 33,000 pins among 50,000 files, four things visited every copy.

| Work | Cause | Change |
|---|---|---|
| The start, the verification after it, and the check of each minute | Each opened every copy, and the start synced it | A copy that has the ctime of its verification is only inspected. Receipts already rely on that ctime |
| `status` | It looked up the file of each pin twice, for two counts that only a drain needs | A drain counts them itself |
| Any `remove` | Every file was evaluated, and every shard of the index digest rebuilt | A removal without a cascade names the devices whose files and holdings can change |

Rejected by reasoning: checking a part of the copies each minute finds a truncation later than promised. Spreading the evaluation after a removal over time would let eviction act on stale states.

Mistakes: the first version took the holdings of the removed device from `list_holdings`, which is empty for it. It also missed the verification 10 s after a start, which a trace of the idle minute showed.

[The figures](../docs/performance-log.md#a-large-catalog) were measured for these changes together; each affects its own row. In the alternating runs, `8964bde` had a restart of 4.0 s, 144 MB, 183 ms, a stall of 0.47 s, and 198,000 reads. A single run on a quieter host had 2.9 to 2.0 s, 126 to 12 ms and 0.43 to 0.07 s.

## A watch

It rewrote its whole state three times for each share, sealed one item at a time, and slept 1 ms for each item between listings. With 50,000 items, `8964bde` needed 125 s for a new export and wrote 90 MB for each share, in one run.

| Option for the state | Verdict |
|---|---|
| A second file of changes, which an earlier release ignores | Removal and inheritance would have to move two files together |
| **Changes appended to the state file, until they are as long as the snapshot** | Chosen. A clean stop merges them, so that a rollback can read the file |

The directory's times now decide when it is listed, and handled items are inspected a part at a time. The delay of a new export was still 5.9 to 6.8 s until those inspections shared one blocking call; then it was 1.7 s.

## A subscription

It created a job for every match at once, up to the limit of the queue: `8964bde` had 7,802 jobs after 46 s, and an urgent one waited 16 s. It now keeps 200 waiting. A job that stalls or is paused leaves that window, since files without a seeder would otherwise block all others.

## The reference index

Its two daemons could not be a quorum of 2,000 devices, and stayed `isolated`. The server is now the only storage device of the generated group.

Three alternating trials of `d7e7a08e` and `8964bde` on one host had the same times, within their ranges: 0.88 and 0.87 s for a restart, 4.2 s for a rejoin, and 4.9 and 5.0 s from an empty database. So the host had caused the
slower figures that were seen before. The RSS is 8 to 11 MB higher, and that of `8964bde` was itself 10 to 19 MB above the table that it had published. Neither cause was traced.

## The memory of a storage device

One stored group with 33,283 pins on the device. Three alternating runs each.

| Build | Restart, s | Peak RSS after it, MB | `at-risk`, s | Peak RSS after nine of those |
|---|---|---|---|---|
| `d7e7a08e` | 1.9 to 2.2 | 152 | 0.38 to 0.41 | 216 to 238 |
| No `Plan` for an idle file; `at-risk` describes only the key holders of files that it may list | 1.9 to 2.1 | 136 | 0.29 to 0.31 | 147 to 151 |

31 MB of that are pages of the binary. I guessed that temporary vectors had set the rest of the peak, put each `CopyState` into a box, and stopped listing all directory entries at once. That gained nothing, and is not in the code.
`at-risk` still derives the key holders of every file.

The start has no single cause. Of its processor time, 40% is the evaluation of every pin once the device is ready, 19% the construction of the replica with a first evaluation, 14% the inspection of the copies and 6% the database.
A fifth of all of it is the lookup of a file in the log, which hashes the ID and misses the cache. One second would need a start that evaluates idle pins lazily.

## A join

Every entry about a device made each daemon rebuild the planner and the view of the group, with several hash lookups for each device. A join has three or more such entries, so a roll-out cost the cube of the group's size.
1,000 daemons joined in 118 s on 32 cores, and 2,000 had not after 420 s, with every core busy. Both views are now updated by device, and the log iterates over its devices without lookups.
In a profile of 300 enrolling daemons, those functions had over 10% of the samples, and are now absent from the first fifty. The total time at that size did not fall (54 s before; 45 and 69 s after, on a noisy host). The rest is flat: signatures, TLS handshakes (about 40 connections for each device) and the kernel.

At `272cd2ab`, on 32 cores and in one run each:

| Work | Before | After |
|---|---|---|
| 2,001 machines enrol at once | Unfinished after 330 s | 208 s |
| 2,000 daemons join, eight at a time | Unfinished after 420 s | 429 s |
| 900 daemons join, against `8964bde` | 63 s | 57 s |

The earlier runs did not record their progress, so only the first row shows a gain. The second is still quadratic, since every daemon on the host handles every join.

## What remains

- The start, as above. Removing a storage device still evaluates all files that it held.
- `OutputStore::has_record` lists the whole store directory.
- A watch's share writes 0.17 MB with 50,000 items, and 0.14 MB with 1,000, so most of it is not the state.
- The tenfold histories of the reference index have not run again.
