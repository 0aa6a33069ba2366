# TLS or sendfile on lanes

## Problem

Pieces are already sealed, and TLS encrypts them again. It also copies each piece through its own buffers at both ends.
Without a rate limit, a transfer on two cores is limited by CPU.

## Options

| Option | Commit | Design |
|---|---|---|
| **TLS** | `7098a7b` | Chosen. Lanes are ordinary TLS connections |
| Sendfile | `81b1263`, reverted by `8f129dc` | A lane authenticates with TLS, then sends piece data from the store with `sendfile` |
| Unchecked | The same, with `REELSWARM_SKIP_SERVING_CHECK=1` | Skips the check before serving. Violates I7, and only bounds the gain |

A piece header changes the scheduler's state and names the file and the piece, so it cannot travel in clear. `81b1263`
seals each header with the piece's tag, under one TLS exporter key for each direction. I7 requires a hash check before
serving, so Sendfile still reads every piece into user space once. Only Unchecked is zero-copy at the sender.

## Measurements

`python3 -m bench.one_to_one BINARY --fetcher-count N --size-mb SIZE`, release builds, tmpfs, no rate limit, on a 32-core
AMD EPYC virtual machine. "2 cores" confines all daemons together with `taskset`. The commits alternated, after one
warm-up each. Cells list the three runs in order. Every output matched its source, and every fetcher stored twice the
file size. `strace` on a separate run confirmed the `sendfile` calls.

| Fetchers, size, cores | Option | Time (s) | CPU (s/GB) |
|---|---|---|---|
| 1, 2 GB, 32 | TLS | 1.98, 1.69, 1.80 | 10.47, 9.45, 10.16 |
| | Sendfile | 1.67, 1.60, 1.64 | 8.02, 7.71, 8.34 |
| 4, 1 GB, 32 | TLS | 3.61, 3.87, 3.49 | 8.22, 7.77, 8.03 |
| | Sendfile | 3.30, 3.32, 3.62 | 6.38, 6.16, 6.62 |
| 1, 500 MB, 2 | TLS | 1.79, 1.72, 1.67 | 6.98, 6.78, 6.52 |
| | Sendfile | 3.77, 1.35, 1.47 | 5.80, 5.30, 5.70 |
| | TLS, repeated | 1.67, 4.08, 1.67 | 6.54, 6.54, 6.48 |
| | Unchecked | 1.36, 1.33, 1.28 | 5.18, 5.16, 4.86 |
| 4, 250 MB, 2 | TLS | 5.42, 5.12, 5.33 | 6.46, 5.90, 6.51 |
| | Sendfile | 4.85, 4.65, 4.98 | 4.64, 4.66, 4.82 |
| | TLS, repeated | 5.88, 5.51, 5.45 | 6.36, 6.26, 6.45 |
| | Unchecked | 4.98, 4.65, 4.59 | 4.48, 4.50, 5.06 |

- **Sendfile is faster:** its medians are 16% to 28% lower in CPU and 8% to 15% lower in time. The CPU ranges never
  overlap. The time ranges overlap in two of the four configurations.
- Skipping the check saves only a further 3% to 9% of CPU. Most of the gain comes from leaving TLS.
- Peak RSS with one fetcher on 32 cores was 117 to 124 MB with Sendfile, and 25 to 100 MB with TLS.
- The runs of 3.77 s and 4.08 s used no more CPU than the others. That delay occurs on both commits, and this
  comparison did not find its cause.
- Not measured: a real network interface, a rate-limited crowd, and macOS, for which the experiment has no `sendfile` call.

With 100 bytes overwritten in the only reachable copy, Sendfile's holder reported the damage and served the other pieces.
Unchecked's holder reported nothing, and the fetcher stopped using it at 73 of 80 MB. Neither fetch produced an output.

## Costs elsewhere (reasoned)

| Concern | TLS | Sendfile |
|---|---|---|
| Who gets pieces | Only current devices | Anyone who records the network. A removed device that has a file's key but never fetched it can decrypt later transfers |
| Forward secrecy | A recording stays unreadable | A key that leaks later opens the recorded pieces |
| Metadata | Addresses, timing and volume | A piece has the same bytes on every link, so an observer also learns which machines fetch the same file, its origin and its exact size |
| Corruption in transit | The connection fails and is dialed again | The hash check fails, and the fetcher bans an honest sender |
| I7 | The checked buffer is sent | The file can change between the check and the send. The receiver's check still prevents wrong output |
| Blocking | Disk reads run on blocking threads | `sendfile` blocks a runtime thread if the pages were evicted after the check |

## Choice

Lanes stay encrypted. Sendfile saves 1.1 to 2.1 CPU seconds per GB over both ends. For a fetcher that also uploads at line
rate, that computes to at most a quarter of a core on 1 GbE, where the link is the limit, and 1.3 to 2.5 cores on 10 GbE.
It gives up the guarantee in [the threat model](../docs/security.md) that nobody on the network obtains pieces.

Two passes of AES-GCM at 12 GB/s explain only about 0.2 s/GB of the saving. The rest is probably copies and system calls
for 16 KiB records; it was not profiled. Larger socket reads and writes under TLS, or kernel TLS on Linux, might recover
part of it with no loss of privacy. This comparison tried neither. Lanes later moved to one AES-GCM record for each frame,
which keeps every entry of the TLS column above: see [data-path.md](data-path.md).
