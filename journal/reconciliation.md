# Reconciliation

**Problem.** Two devices must find their difference with bytes and CPU that follow the difference, from one entry to the whole
log, although members can choose entry IDs by trial and peers can freeze or lie.

## Options

Only the Merkle trie was built into the daemon. The [comparison](#comparison) below was run afterwards.

| Option | Verdict (reasoned) |
|---|---|
| Send every ID | 1.6 MB for 50,000 entries at each mismatch |
| `negentropy` | By the research notes, its fingerprints scan the range and cannot be cached from outside |
| XOR or additive fingerprints | Cheap to update, but a member can construct colliding sets |
| **16-way Merkle trie over the ID's digits** | Chosen. An insertion invalidates one path. Hashes are 256 bits; the wire carries 8 bytes of each, salted per session |

ID order scatters recent entries over the trie, which a time order would cluster. The log has no trustworthy time, so we accept that.

Sessions only pull. Two differing devices therefore exchange fingerprints twice, but the responder keeps no state, the
receiver sets the pace, and resuming with another peer needs no code.

## Results

Simulated, one seed: two nodes with 50,000 common entries of 400 bytes and a round trip of 100 ms. Overhead is all traffic
but the missing entries, with estimated headers. Command: `cargo test -p reelswarm-proto --lib sync:: -- --show-output`.

| Missing entries | Overhead |
|---|---|
| 1 | 3.9 kB |
| 100 | 45 kB |
| 1,000 | 276 kB |

A bulk load of 20,000 entries (8.0 MB) whose first peer froze halfway moved 9.9 MB, and no entry twice.

## Comparison

`cargo run --release -p reelswarm-sim --example reconciliation`: a client lacks some of a server's 90,000 entries of 500 bytes.
Each cell is overhead, round trips, and the CPU time of both sides (median of three runs on a busy 2-core machine; the slowest run
took up to 2.3 times the fastest). There are no signatures, TLS or headers. `negentropy` is version 0.5.3 without a frame limit,
plus one request for the missing entries. In time order the missing entries are the newest, its best case.

| Missing | Merkle trie | `negentropy`, ID order | `negentropy`, time order | Client sends all IDs | Server sends all entries |
|---|---|---|---|---|---|
| 0 | 0.2 kB, 1, 0.06 ms | 0.3 kB, 1, 0.8 ms | 0.3 kB, 1, 1.0 ms | 2.9 MB, 1, 7 ms | 45 MB, 1, 87 ms |
| 1 | 2.2 kB, 8, 0.25 ms | 1.8 kB, 3, 1.2 ms | 1.7 kB, 3, 1.2 ms | 2.9 MB, 1, 11 ms | 45 MB, 1, 91 ms |
| 100 | 76 kB, 8, 4.6 ms | 109 kB, 3, 4.6 ms | 7.8 kB, 4, 1.0 ms | 2.9 MB, 1, 8 ms | 45 MB, 1, 89 ms |
| 1,000 | 496 kB, 9, 35 ms | 785 kB, 3, 15 ms | 66 kB, 4, 1.1 ms | 2.8 MB, 1, 8 ms | 44.5 MB, 1, 88 ms |
| 45,000 | 6.0 MB, 30, 202 ms | 4.5 MB, 4, 32 ms | 2.9 MB, 4, 7 ms | 1.4 MB, 1, 7 ms | 22.5 MB, 1, 87 ms |
| 90,000 | 6.9 MB, 36, 210 ms | 5.8 MB, 2, 18 ms | 5.8 MB, 2, 20 ms | 0, 1, 4 ms | 0, 1, 76 ms |

The trie's column is the whole production state machine, which also encodes, hashes and inserts the entries and bounds its
request window. The others do none of that, so the last two rows overstate the difference in CPU time and round trips.

The trie does not win every row. `negentropy` needs 3 round trips where the trie needs 8: the trie asks for the membership partition
separately and descends one level per round trip, where `negentropy` descends two. That is 0.5 s between distant sites, on a
path that only repairs what gossip missed. For a week away or an empty disk, sending all IDs would save 13% to 16% of the bytes.

We keep the trie. Nearly all comparisons are the first row, several per node every few seconds, and there it takes a thirteenth of the
CPU time, independently of the size of the log. It sends a third fewer bytes than `negentropy` for 100 to 1,000 entries in the only
order that the log can trust, and a second bulk path would save about 0.5 s at 100 Mbit/s.

## A wrong guess

Skipping stored IDs when a request is sent seemed enough to verify each entry once. The cluster test found an entry that
gossip delivered between a session's request and its reply. Replies now carry short IDs, which costs 8 bytes an entry.
