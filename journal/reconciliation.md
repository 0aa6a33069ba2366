# Reconciliation

**Problem.** Two devices must find their difference with bytes and CPU that follow the difference, from one entry to the whole
log, although members can choose entry IDs by trial and peers can freeze or lie.

## Options

Only the Merkle trie was built. The comparison with the `negentropy` crate has not been run.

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

## A wrong guess

Skipping stored IDs when a request is sent seemed enough to verify each entry once. The cluster test found an entry that
gossip delivered between a session's request and its reply. Replies now carry short IDs, which costs 8 bytes an entry.
