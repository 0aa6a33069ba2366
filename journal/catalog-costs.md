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

## What remains

- The start is now mostly the evaluation of each idle pin, and cache misses in the log. Every pin also keeps a `Plan`, which the balancer samples.
- `at-risk` takes 0.5 s, and the RSS was above 210 MB after nine such calls. Removing a storage device still evaluates all files that it held.
- A watch's share writes 0.17 MB with 50,000 items, and 0.14 MB with 1,000, so most of it is not the state. A later run without LTO had 0.185 MB.
  In a trace of 15 s of a debug build that shared a tree, the database took 4.9 MB, the state 0.13 MB and the sockets 0.4 MB. The target of 0.1 MB therefore needs fewer transactions for each share, which was not attempted.
- The published table of the reference index is not replaced. Five trials at `ebb96e59`, beside other benchmarks, were slower and larger: 1.2 s to restart after a kill, 8.1 s from an empty database, and 148 MB after a rejoin. `8964bde` was not run beside them, except that both have 85 MB of heap after a start.
- 2,000 daemons have not run.
