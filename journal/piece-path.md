# The processor time of a piece, and crowds at 10 Gbit/s

## Problem

At `8964bde` a crowd member used 3.2 CPU s/GB with AVX-512, against 1.4 for its passes alone. Four fetchers at 10 Gbit/s took 2.1 times their bound, and rclone from nginx was
faster one to one. [docs/performance-transfer.md](../docs/performance-transfer.md) has the results. **A member uses a quarter less on an idle host without AVX-512, but no less on a busy one with it. The 60 GB target is met. The targets for
processor time, for 10 Gbit/s crowds and against libtorrent and rclone are missed.** [data-path.md](data-path.md) has the earlier attempts.

## Where the time goes

`perf` of one member of four, on ext4 with AVX-512, in CPU s/GB. The host was busy, so each pass took about 1.6 times as long as on an idle one. Every column still hashes the plaintext twice.

| Work | `8964bde` | With the first four changes below | And direct writes |
|---|---|---|---|
| BLAKE3 | 0.81 | 0.64 | 0.73 |
| AES-GCM | 0.78 | 0.61 | 0.85 |
| Ed25519 | 0.19 | 0.10 | 0.08 |
| `pwrite`, `fsync`, eviction | 0.68 | 0.83 | 0.31 |
| `pread` | 0.34 | 0.22 | 0.26 |
| TCP, context switches, other kernel work | 1.44 | 0.95 | 1.33 |
| Other user code | 0.67 | 0.54 | 0.79 |
| Total, with page faults | 4.98 | 4.00 | 4.41 |
| Context switches for each piece | 5.9 | 1.7 | 2.9 |

Each column is one run, so only large differences count. What remains follows the bytes: six passes of a member read or write memory that is in no cache (the copy out of the socket, the decryption,
the kernel's zeroing of the file's and of the socket's pages, the encryption for a lane, and the read-back).

## Measuring

Consecutive runs of one build differed by up to 25%, which hid every single change. A sweep of 23 variants with three runs each showed nothing but that. Two methods worked:

- **One crowd, a different variant on each of eight fetchers,** in random positions. All then have the same noise. A faster member uploads more, so the results are corrected by an estimated
  1.1 s for each uploaded GB. It cannot show a gain that needs every member to change.
- **A host without CPU steal,** where three runs agreed within 3%. One host in four was like that.

## Each change's own gain

[piece-path-switches.patch](piece-path-switches.patch) has the options as environment variables, for `3d5a605`.

| Change | Measurement | Decision |
|---|---|---|
| Large pieces in slabs of huge pages | Eight fetchers, 7 runs: −2.7% CPU | Kept. A daemon with only files below 1 GB has no slab |
| Hash on the lane that has received the piece | The same: −2% | Kept |
| A further store worker only for a backlog | The same: −1%, within the correction's error | Kept for its profile: half the signature time |
| Those three together | 10 Gbit/s, four fetchers: 4.86 to 4.78 s/GB; ratio 1.26 (1.24–1.28) to 1.24 (1.23–1.24) | |
| Keep pieces that a peer lacks, up to 128 MiB | 10 Gbit/s: 5.09 (5.00–5.15) to 4.78 (4.75–4.82) s/GB; ratio 1.26 to 1.24; RSS 182 to 272 MB. Eight fetchers at 1.4 Gbit/s: **+2%**, from touching the memory | Kept, but only above 2 Gbit/s |
| All four, in every member | Four fetchers on ext4: 4.45 (4.30–4.47) to 3.74 (3.54–3.80) s/GB | |
| The sharer postpones its read-back while fetchers wait for sealing | One to one, 4 cores: 2.62 (2.61–2.71) to 2.42 (2.34–2.42) s | Kept. `saved` is then later by up to one read of the file, which was not measured |

## Rejected

| Option | Result |
|---|---|
| `O_DIRECT` writes, from huge pages | Member: 3.74 to 3.99 s/GB and 5.4 to 5.8 s on one host; 3.90 to 4.18 s/GB and 6.9 to 9.3 s on another. The writes cost 0.5 s/GB less, but each sleeps, and the cipher then took longer, probably on buffers that the device had read |
| Batches of 4 ms instead of 1 ms, from a third of the event rate | Eight fetchers at 1.4 Gbit/s: −4.5%. No gain in the other runs, and it would add to the delays that size the windows |
| The engine's thread sleeps between batches, so that messages do not wake it | 10 Gbit/s: ratio 1.32 against 1.24, and no less CPU |
| Each thread reuses its own buffer | 6 cores: nothing. 32 cores: −3% in each of three pairs, for a slab that stays with each thread |
| One writer for each file instead of two | 10 Gbit/s: 4.61 against 4.78 s/GB, but a ratio of 1.28 against 1.24 |
| Eight lane threads; two sealing threads | Ratio 1.26 against 1.24; 2.52 against 2.42 s |
| Decrypt and write on the lane | Not built. A hung volume would stop the lane for other files, and it saves one of six cold passes |
| Larger pieces | Not built. The layout follows from the size alone, so `8964bde` could not fetch such a file. 60 GB has 512 KiB already |
| No sealed copy at the sharer until after the upload | Not built. It is an eighth of the processor time of both ends, and the `Share` entry would precede the only durable copy |
| Evict a sealed copy 512 MiB behind the transfer ([piece-path-eviction.patch](piece-path-eviction.patch)) | One replica on ext4, 2.5 GB, without `--prefault`: 3.56 (3.46–3.89) against 3.52 (3.22–3.68) s/GB. I had expected it to save the first touch of the pages |

Wrong guesses: that context switches were most of the gap to the roofline, that direct writes would gain what they had in a prototype with 1 MiB pieces, and that the gains would add up in the mixed crowd as they did in a uniform one.

## What stands in the way

- **One to one.** In the profile of both ends with AVX-512, less the sharer's read-back, two writes to tmpfs take 1.3 s/GB, two reads 0.9, four hashes 1.0, four ciphers 0.7 and TCP 0.7.
  That is 4.6 of 5.3. rclone needs 3.1 in all, and 1.5 times its speed on four cores would allow 3.3. No scheduling reaches that with the second write, both hashes and both ciphers.
- **The gain did not show with AVX-512.** There the first four changes had saved 16% by themselves, but `a0c9eec` equalled `8964bde` in six noisy pairs: 3.39 against 3.37 s/GB. That build had no link-time optimization, and
  it also has the new read-back and the new roles. Which of these took the gain back is not known. Profile that first, on an idle host.
- **10 Gbit/s.** With 3 GB, the members have 5% of the file after 0.3 s, half after 1.5 s, and all after 2.8 s; the bound is 2.5 s. The replica follows 0.3 s later, and the outputs appear within 0.1 s of the last piece.
  With all 32 cores in use, a member takes 4.8 s/GB, and a lone fetcher on four cores 2.1. Separate machines with 10 Gbit/s were not available.
- **One disk for a whole crowd.** Four fetchers on ext4 have the last piece after 3.1 s and their outputs after 5.8 s; `8964bde` has 5.1 and 6.9 s. The nine passes over 1.5 GB take that long.
- **The next version.** `bench.delta --size-mb 2000`, with five daemons on one disk, went from 1.82 (1.25–1.86) to 0.97 (0.91–1.00) of the bound, which measures that disk. Separate machines were not measured again.
  On tmpfs, a rebuilding member took 5.3 s/GB and the replica 8.5. Of each write's 2.3, the first touch of a page was 1.7. The recipes' signatures are still verified singly, for about 0.15.
- **Frames.** 10,000 files add 0.5 s after the last piece, which was not profiled, and 1.0 s/GB at the sharer, which hashes each file a third time and opens it.

## What remains

[A later entry](lane-threads.md) continues this one. Read a base into the piece's buffer, without the copy in `read_unverified`. Verify recipes in batches. Measure `MSG_ZEROCOPY` on a physical interface, where it
saves the socket's zeroing and copy; on a virtual one the kernel copies anyway.
