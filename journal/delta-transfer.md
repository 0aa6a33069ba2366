# Delta transfer

## Problem

A fresh cut is usually the next version of one that the crowd has, with about a tenth of its bytes new. It cost a full copy. Each version has its own key, so equal plaintext
gives unrelated ciphertext, and intra-frame exports change a few bytes in many pieces.

## Finding the common ranges

| Option | Verdict |
|---|---|
| Chunk every share while it is sealed, and store the index | Reasoned. Every unrelated share pays for it, 80 GB has 10 million chunks of 8 KiB, and a base that this device fetched has no index |
| Chunk the whole base when a version is shared | Reasoned. A pass over 60 GB before the first piece takes an eighth of the bound at 1 GB/s |
| **Sample the base, and extend each hit by comparing bytes** | Chosen. The sharer can read the base, which rsync's sender cannot. Chunks only locate a match, so unchanged data is never chunked, and a gap is exact to the byte |

Samples alone would fail on burned-in timecode, where the offset shifts in every frame. After a mismatch the matcher therefore chunks the base around the expected offset, in a radius that grows with the gap.
When a sample reveals a cut, the gap before it is searched again at the new offset.

Ten shots of 720p with seed 1, from `cargo run --release -p reelswarm-delta --example compare`. These are the first constants that were tried, and they were kept.

| Export | Size (MB) | Gaps (MB) | rsync (MB) | Matching on one core, from memory |
|---|---|---|---|---|
| ProRes | 434 | 64.1 | 74.5 | 0.25 s |
| With burn-in | 435 | 67.7 | 101.9 | 0.21 s |
| DNxHR | 208 | 35.0 | 41.3 | 0.20 s |
| With burn-in | 208 | 45.4 | 69.9 | 0.28 s |

## Selecting the base

Two sparse samples of the same data almost never overlap. So the source gets 128 long samples and each candidate 2,048 short ones, which gives about 32 overlaps at any size.
Candidates are the four newest local shares and the four with the most similar names; content alone decides among them. The selection overlaps with the gossip of the offer.
The fault test found a device on which eight other shares had displaced the real base, so the file named by `--replaces` now comes first.

## Sending gaps

| Option | Verdict |
|---|---|
| A second swarm for one file of all recipes and gaps | Reasoned. Its size is unknown until sealing ends, and it splits the crowd in two |
| The fetcher reads a recipe, and asks a holder for ranges | Reasoned. One more round trip for each piece, and the ranges show a holder with one key what the files have in common |
| **The recipe and the gaps are a shorter form of the piece** | Chosen. Offers, claims and stripes stay as they are, and devices without the base are in the same crowd |

The first draft left the gaps' positions in the clear, so that relays could cut them. But a later joiner would then learn which bytes of the new file the old one contains. Recipes now go only
to peers that prove both keys, and a rebuilding fetcher takes nothing from relays.

The link scheduler counts the mean payload instead of the piece size. Otherwise, by reasoning, every uplink would look slow in a changed shot, and every fetcher would import everything. That, and the low
import weight of a device without the base, were not measured alone.

## Speed

Twelve 4-core virtual machines, 4 GB, seed 721, one run each:

| Build | p50 / last | CPU s/GB of the median fetcher |
|---|---|---|
| First version | 0.574 / 0.644 | 7.3 |
| Only the 384 MiB of the base that were read last stay cached | 0.394 / 0.626 | 4.2 |

I had expected sealing and hashing each piece again to be the limit. They took a tenth of the profile; touching fresh pages of the page cache took 45%, as in [write-once.md](write-once.md).
The last machine did not gain, and used 9 CPU s/GB. `saved` came at about its time, so it is probably the replica, which also writes a sealed copy that stays cached. Untried: a cache window for that copy, verifying recipes in
batches, and writing the rebuilt plaintext without decrypting it again.

## What the review found

- A seeder kept a fetcher's notice after that fetcher restarted without its recipes, sent it gaps, and was banned for 30 s. A notice now ends with its exchange.
- A sharer with both keys could test guesses about a user's edits of the base, through one-byte copies. A base whose size or mtime has changed is no longer read.
- The indexes of failed pieces went to peers without a proof, and a forged recipe banned nobody.
