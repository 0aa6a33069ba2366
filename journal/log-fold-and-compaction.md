# Folding and compacting the log

## Problem

Members that hold the same entries must show the same lists, in any arrival order and whenever they compacted. The history
reaches millions of entries, but memory, restart time and the cost of joining must follow the live state: 2,000 devices,
50,000 files and a million (file, seeder) pairs, in under 128 MB and 1 s. Laptops return from old backups, and removed devices keep
their keys.

## Options considered (reasoned, not built)

| Option | Why not |
|---|---|
| A chain or a sequence number per author, as in Scuttlebutt and Hypercore | A restored disk signs a second entry at an old position, and the log forks |
| Tombstones that expire | [Cassandra's documentation](https://cassandra.apache.org/doc/latest/cassandra/managing/operating/compaction/tombstones.html) calls the result zombies: a replica absent for longer than the grace period brings deleted data back. A laptop can be absent for any time |
| Signed snapshots | A node would have to trust a peer's summary |
| A removal that cuts off by time or counter | The removed device backdates. A removal names its survivors by hash instead |
| Stored file states, updated by each entry | Every removal and restoration would need an undo path. States are derived from the retained entries on each query instead |
| Full file IDs in `Holdings` | 77 MB for a million pairs. A 12-byte hash and a flag byte take 13 MB. A prefix of the ID would be as short, but anyone can copy a prefix into another ID |
| One `Holdings` register per device | 6.5 kB for each `seed` on an average device. A slot of 32 files takes at most 550 bytes, and adds 4 MB of envelopes |
| One cumulative `Retract` per device, or one per daemon run | The first makes each retraction grow with the device's age. The second keeps 170 bytes per run for ever, against 11 bytes for a range. Entries of up to 128 ranges bound both |

## The rule that makes it converge

**Retention never depends on validity.** Validity changes in both directions: a removal voids a share, and another restores it.
So only two things decide whether an entry is retained, and both are monotonic: its author has some chain of admissions to the
root, and no other entry supersedes it by content alone. Superseding is transitive, so the retained entries are the maximal ones.

Cases that shaped the rules:

- **A sibling's retraction must supersede nothing.** The starting design dropped a `Retract` for any superset by the same device. If a removal
  names the subset as a survivor and the removed device then signs the superset, the valid entry is dropped for a void one and
  the file returns. Only the sharing device's retractions, which no removal voids, supersede.
- **Conflicts count only valid shares,** or a removed device could make its surviving files unfetchable. A retraction covers a
  share number, so it drops both sides of a conflict together.
- **An interrupted seal cannot be retracted safely.** A disk backed up mid-seal cannot know that the share was saved later.
  `Abandon` withdraws the offer and loses to a `Share`.
- **Admission needs the joiner's signature.** Otherwise a member could admit somebody else's device as its own and retract its files.

## Tests

Random histories with partial views, cloned disks and dishonest entries are compared with a separate recursive fold that never
compacts. Three bugs were planted together: sibling retractions that supersede, and the two in [key-epochs.md](key-epochs.md). Each failed its
directed test, and **none failed a random test**: the histories are too short to reach those interleavings.

## Measurements

`cargo run --release -p reelswarm-sim --example reference_index`, on a 2-core AMD EPYC machine with other work running. Times are CPU
times and vary by up to 70% with that load. They cover the log alone, read from a flat file: no database, reconciliation index or daemon.
Restart, join and query times were taken before the last change in the second table.

| Range of three runs on one generated index | History of 500,000 entries, 10 removals | 5 million entries, 100 removals |
|---|---|---|
| Uncompacted history | 250 MB | 2,624 MB |
| Retained entries | 43.1 MB | 46.6 MB |
| Peak RSS after loading | 83 MiB | 91 MiB |
| Restart: read, hash and fold | 0.56 to 0.74 s | 0.96 to 1.24 s |
| Join: verify in batches and insert, on one thread | 3.2 to 4.4 s | 5.6 to 5.9 s |
| List all files | 132 to 165 ms | 259 to 314 ms |
| Resolve a name | 17 to 32 ms | 20 to 50 ms |

The second column **misses the 1 s restart target**. It has only 6% more entries, so most of the difference is probably the machine's
load at the time; the two were not run alternately. The fold takes about three quarters of a restart. Building the index from files to
holders by sorting, rather than by a million hash lookups, is the next thing to try.

| Change | Before | After |
|---|---|---|
| Resolve a name: read only the name, and derive the state only for matches | 98 to 130 ms | 18 to 32 ms |
| Index digest: a hash set of current devices, and one hash call | 85 to 93 ms | 65 to 74 ms |
| Index digest: 256 cached shards of files | 65 to 74 ms after any insertion | 5 to 9 ms with all shards cached; 48 to 67 ms after a start or a removal |
| Insert a removal incrementally, with 4,000 admissions | 11 to 18 ms | 0.4 ms (debug build, one run) |
| The same change: join a group with 2,000 removals and no files | 15.6 to 15.9 s | 2.3 s (debug build, one run) |

Two guesses were wrong. I expected the digest to take about 5 ms without a cache, and cheaper lookups gained only a quarter; the rest
is probably cache misses, which I did not profile. I also expected a full revalidation for each removal to be harmless, since removals
are rare. A joining node replays all of them, which made it quadratic.

## What still grew

[finalization.md](finalization.md) and [flood-limits.md](flood-limits.md) later addressed all but the first item.

- `Admit`, `Remove` and `Rekey` are never dropped: see [key-epochs.md](key-epochs.md).
- A file that is retracted after its device was removed keeps its `Share` and the sibling's `Retract`, about 640 bytes.
  Dropping them needs a retraction that no later removal can void, such as one signed with the root key. That is not built.
- Delivered in ID order, 14 MB of admissions overflowed the 4 MiB pool for unknown authors, and 1,118 of 13,970 entries needed a
  second delivery.
- The log does not limit how many valid entries a known device signs. A quota would make the index depend on arrival order.
