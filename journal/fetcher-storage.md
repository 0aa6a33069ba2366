# What a fetcher stores

This choice was later reversed; see [write-once.md](write-once.md).

## Problem

A fetcher writes every byte twice: ciphertext to its store and plaintext to the output. A 60 GB cut takes 120 GB until
the cached copy is evicted. A core seals at about 12 GB/s and writes to tmpfs at about 1 GB/s, so sealing a piece again
for each upload looked much cheaper than storing it.

## Options

| Option | Commit | Design |
|---|---|---|
| **Both** | `9233363` | Chosen. Stores ciphertext and plaintext, and serves the ciphertext |
| Plaintext | `66561ac`, reverted by `7098a7b` | Writes only the output. Serving reads it, seals it again and checks the signed hash |

In `66561ac`, a copy that is pinned or seeded stores ciphertext, and converts the pieces that arrived earlier before it
commits. A plaintext-only copy is never committed or reported, so it cannot back a receipt. The experiment covers single
files. Its piece hashes are only in memory, so it serves until it has been idle for 20 s and is not listed as a seeder.

## Measurements

`python3 -m bench.one_to_one BINARY --fetcher-count N --size-mb SIZE`, release builds, no rate limit, on a 32-core AMD
EPYC virtual machine. "2 cores" confines all daemons together with `taskset`. The commits alternated, after one warm-up
each. Cells list the three runs in order. Every output matched its source. One fetcher in each run is the pinned replica.

| Fetchers, size, cores, volume | Option | Time (s) | CPU (s/GB) | Allocated by fetchers (GB) |
|---|---|---|---|---|
| 4, 2 GB, 32, tmpfs | Both | 4.75, 5.45, 5.95 | 8.01, 8.12, 9.31 | 16.0 |
| | Plaintext | 4.93, 4.94, 4.79 | 7.72, 7.52, 7.57 | 10.0 |
| 4, 500 MB, 2, tmpfs | Both | 7.93, 7.95, 8.32 | 5.84, 5.73, 6.19 | 4.0 |
| | Plaintext | 8.29, 7.98, 7.41 | 6.23, 5.77, 5.35 | 2.5 |
| 4, 500 MB, 32, ext4 | Both | 1.37, 2.92, 1.51 | 7.18, 7.58, 7.72 | 4.0 |
| | Plaintext | 1.11, 1.07, 2.76 | 7.61, 7.43, 7.37 | 4.0 |
| 1, 2 GB, 32, tmpfs | Both | 1.70, 1.77, 1.66 | 9.58, 10.02, 9.51 | 4.0 |
| | Plaintext | 1.70, 1.72, 1.70 | 9.71, 9.67, 9.67 | 4.0 |

- Space halves on each unpinned fetcher. On ext4 the experiment still preallocates the copy that it never writes.
- The sharer sent at most 1.006 copies, so the fetchers did serve each other.
- The time ranges overlap in every configuration. Median CPU is 7% lower in the first, and within 2% in the others.
  The expected clear gain in speed was a wrong guess.
- The faster ext4 runs suggest a gain of about 25%, but each option had one run that was about 1.5 s slower at equal CPU
  time, for an unknown reason. Three runs cannot separate the two effects.
- Not measured: a disk slower than the link, where this design should gain most, and files larger than the page cache.
  A configuration with one fetcher on 2 cores did not fit in the time allowed for a run.

With four daemons and 80 MB, an unpinned fetcher's copy took 4 kB, and 80 MB after `seed`. After 100 bytes of an output
were overwritten, `seed` reported the damage and repaired the copy, which then decrypted correctly with all peers stopped.

## Costs elsewhere (reasoned)

| Concern | Both | Plaintext |
|---|---|---|
| Space and writes for a 60 GB fetch | 120 GB, half of it evictable afterwards | 60 GB |
| Resuming (I9) | Verified pieces survive a crash or a cancellation | They are lost with the unnamed staging file. Keeping them needs a staging file that outlives the fetch, which I9 forbids |
| The user edits, deletes or unmounts the output | No effect | The seeder loses its copy. An open descriptor also blocks unmounting and retains a deleted file's space |
| Nonce reuse (I8) | Only the sharer seals, once | An edited output is sealed under a used nonce. Only the hash check keeps that ciphertext in the process |
| Pinning a cached copy (I11, I12) | No data is written | A full pass to seal and write it |
| Serving | Needs no key | Needs the file key and, for a directory, its original listing |

## Choice

The product stores both. The alternative breaks I9's reuse of verified pieces, so a laptop that restarts at 55 of 60 GB
starts again, and it showed no reliable gain in time. Its saving in space is real. Measure it again if fetchers' disks
write at less than twice their link rate, which is 2.4 GB/s on 10 GbE.
