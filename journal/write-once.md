# Writing each byte once

## Problem

A fetcher wrote a sealed copy and its output: 120 GB for a 60 GB cut. [The earlier comparison](fetcher-storage.md) had found no gain in dropping the copy, but had
no slow disk. On 150 MiB/s, which is faster than a gigabit link, a fetcher needed 1.66 times the bound. A crowd member also used about 9.5 CPU seconds per GB, against a target of half of libtorrent's 8.4.

## Design

A fetch writes only its staged output and a record of the signed hashes. To serve a piece, it reads the plaintext and seals it again. What had spoken against that:

| Objection | Answer |
|---|---|
| A crash loses the pieces | The staging directory has a name, and its record is durable before it exists. A resumed fetch verifies each piece by sealing it again |
| An edited output is sealed under a used nonce | `reseal_piece` returns nothing, and erases its buffer, unless the hash is the signed one |
| An open descriptor blocks ejecting | An output is open only during one read |
| The user changes the output | Its sizes and mtimes are checked every 20 s. An edit that keeps both is found only when a peer asks for that piece |
| A cancelled fetch must leave no plaintext | Its pieces are sealed into the cache, as far as they fit |

## What each change gains

Twelve fetchers on separate 4-core virtual machines, 6 GB at 1 Gbit/s, topology 711. Cells list the runs; the builds alternated.

| | `3583b36` | One write, the cache window and the receive threshold |
|---|---|---|
| The machine with a 150 MiB/s disk | 1.67, 1.67, 1.67 | 1.31, 1.15, 1.26 |
| CPU s/GB of the median fetcher in those runs | 10.1, 9.7, 10.0 | 6.5, 5.6, 5.6 |

Eight fetchers on one host without AVX-512, 1.5 GB at 1 Gbit/s on ext4, limited by the shared disk. Each row is one run, and commit `47281c5` has the switches.

| Variant | CPU s/GB |
|---|---|
| One write, and the output stays cached | 10.97 |
| **Only its newest 256 MB stay cached.** The product keeps 512 MiB | 6.46 |
| `O_DIRECT` instead | 6.30 |
| `O_DIRECT`, and **a lane wakes once for a piece** (`SO_RCVLOWAT`) | 5.83 |
| Those two, and one runtime thread | 5.46 |
| Those two, and events in batches at any rate | 5.40 |

The wrong guess was that the second write was the cost. It was the first touch of each page, which a virtual machine pays for twice: a page that is reused soon is cheap.
So this gain will be smaller on physical machines. `O_DIRECT` lost because it gains little more, and makes every upload to a late peer a read from a disk that may be slow.

Batching at half a gigabit looked good on one host and was shipped briefly. On the separate machines it raised the median from 1.172 and 1.155 to 1.229 and 1.202, and the CPU
from 6.1 and 5.8 to 6.6 and 6.3. It starts at 2 Gbit/s again.

## Roofline

`crates/reelswarm-store/examples/roofline.rs` does only the passes that the promises need: receive, open the frame, hash, verify the signature, decrypt, hash the plaintext, write, sync, seal the frame and send.
On three of the same machines, twice each, it used 2.0 to 3.2 CPU s/GB, with a median of 2.7. So the target of 4.2 is reachable in principle, and **the daemon misses it, at twice the roofline**.

| Part of a fetcher's profile | Share |
|---|---|
| `pwrite`, of which zeroing fresh pages | 25–27%, 18–21% |
| Scheduling: about 11 context switches for each piece | 23% |
| AES-GCM; BLAKE3; signatures | 8–9%; 6–7%; 3% |

The roofline has one thread and one connection each way. The daemon hands each piece from a lane to the engine, to a worker, back, and to another lane, and exchanges claims with a dozen peers.
Untried: verifying and writing a piece on the thread that received it.

## Faults that only the long runs found

- `PieceStorage::checkpoint` took one read lock twice in a statement. A writer in between stopped the daemon's transport, in three of four `turnover` runs. It is a mutex now, so any test would show such a nesting.
- A failed share that resumed after its pieces were deleted hit a new assertion, in seed 110 of the fault simulator.
