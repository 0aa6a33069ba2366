# Full speed between sites without BBR

## Problem

The benchmarks had run as root on Linux, where lanes select BBR. A Mac has none, and an ordinary Linux user may not select it. With CUBIC, an MTU of 1,500 and 0.3% loss,
a crowd needed 1.41 / 1.46 (p50 / last) against 1.21 / 1.27 with BBR. One CUBIC flow then carries about 3 Mbit/s over 100 ms, and a link had at most 25.

## Options

| Option | Commit | Design |
|---|---|---|
| **A TCP lane for each piece in flight** | `510be5d` | Chosen. The dialer adds lanes while all are busy, up to 128 |
| QUIC with the library's BBR | `21c1e74`, removed by `0eaa7b6` | One `quinn` connection between sites, with a stream for each lane |

Virtual machines with 200 Mbit/s, an MTU of 1,500, 0.3% loss each way between sites, and unprivileged daemons with CUBIC. Three groups of machines each ran all three builds,
in a different order. Cells list the groups in order; ratios are against the nominal rate, of which plain TCP got 96% inside a site.

| 19 fetchers in three sites 70 to 140 ms apart, 2.2 GB | p50 | Last | CPU s/GB of a fetcher |
|---|---|---|---|
| `3583b36` | 1.421, 1.360, 1.478 | 1.510, 1.525, 1.626 | 30.2, 29.1, 20.3 |
| **Lanes** | 1.131, 1.157, 1.158 | 1.148, 1.221, 1.229 | 28.5, 27.9, 18.1 |
| QUIC | 1.192, 1.203, 1.225 | 1.290, 1.369, 1.266 | 29.5, 28.5, 19.0 |

| One fetcher, 100 ms away, 1.1 GB | Ratio | CPU s/GB |
|---|---|---|
| `3583b36` | Unfinished at 2.5, three times | |
| **Lanes** | 1.198, 1.152, 1.245 | 16.2, 17.4, 18.2 |
| QUIC | 1.198, 1.236, 1.196 | 18.1, 19.6, 18.7 |

The machines' tunnels take most of that CPU time at this MTU, so only the differences mean anything. Lanes won every crowd, tied for one fetcher, and used 2% to 12% less CPU.
QUIC also needs a UDP port, and TCP lanes would have to stay for `3583b36` and inside a site. In one run on a single host its sharer sent 2.28 copies; the cause was not traced.
QUIC was not tuned.

## What each part gains

In the simulator, with tuning seeds. It had not signalled the loss of part of a piece to the window, so it first had to be corrected to show the problem at all.

| Build | Crowd, p50 / last | One fetcher |
|---|---|---|
| Before | 2.25 / 2.49 | 9.4 |
| Only more lanes | No change | |
| Only a longer allowance for a piece in transit, 20 round trips | 1.33 / 1.36 | |
| All, but at most 12 lanes | | 4.86 |
| All, but without that allowance | | 2.10 |
| **All:** lanes, the allowance, 64 KiB unsent, and an upload slot that is freed when a lane takes its piece | 1.13 / 1.15 | 1.18 |

The wrong guess was that more lanes would suffice. A piece on a slow flow counted as late and was claimed again, and it held one of the sender's few upload slots.

## What is left

At 1 Gbit/s with the same loss, a dozen simulated fetchers of 35 GB need 1.35 to 1.59, and the last 2.5: the pieces in flight are limited to 64 MiB. With 192 MB they needed
1.24 / 1.49, which would break the memory target. There a user-space controller would gain most, and it was not measured.
