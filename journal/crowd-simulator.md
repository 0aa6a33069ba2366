# The crowd simulator's network model

## Problem

The first model had FIFO links and nothing else, and its own list of scenarios. It predicted 1.14 where real daemons gave
1.30, because it dropped no packets, and it could not show why the `uneven` crowd had a tail of up to 4.7.

## Options

| Option | Outcome |
|---|---|
| Keep lossless links, and debug on real sockets | A real run takes minutes on a large host, and shows link counters, not windows |
| Simulate each packet | Reasoned only: 33 billion packets for 60 GB to 800 fetchers |
| **Batches of segments, with a congestion window, tail drop and ordered delivery** | About 10 µs per piece and fetcher |

The scenarios now come from `bench/scenarios.py`, so a seed is the same crowd in both.

## Check against the testbed

Maximum ratio of `uneven` at `small`, with the same scheduler, before any tuning on this model:

| Seed | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Real | 1.44 | 3.65 | 4.66 | 4.59 | 1.56 | 3.31 |
| Simulated | 1.54 | 3.31 | 4.78 | 4.66 | 1.58 | 3.67 |

p50 / p99 of 266 fetchers: 1.143 / 1.171 real and 1.129 / 1.155 simulated with 32 KiB pieces, and 1.093 / 1.104 and
1.098 / 1.115 with 16 KiB.

## Wrong guess

Lanes were first one flow. A gigabit crowd then gave 1.64 to 1.82, because one flow with delay recovers slowly from each
loss. The flow now stands for 3 or 12 connections. It is loss-based, like macOS; BBR is not modelled. With gigabit links and
delay together, [real daemons were slower](separate-machines.md#results).
