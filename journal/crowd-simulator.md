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
loss. That model then let one loss-based flow stand for 3 or 12 connections. With gigabit links and
delay together, [real daemons were slower](separate-machines.md#results).

## The second model

That model had one file and no disks, so it could not run a working day, and it was 0.1 to 0.2 too optimistic on gigabit links.
It also needed the daemon's crate to compile, and an hour for 60 GB.

| Option | Outcome |
|---|---|
| Flows with max-min fair rates | Reasoned only. Faster, but the losses come from queues, drops and slow start, which it lacks |
| A correction factor for each scenario | Reasoned only. It would not carry over to another scheduler |
| **Each connection with its own congestion control; parameters from socket statistics** | About 12 µs per piece and fetcher, half of it in the production `Swarm` |
| **One event queue for each site** | Sites advance independently for the shortest WAN delay. Six threads keep 4 to 5 cores busy, with the same result as one |

The aim of 1 to 2 s for 54 fetchers was missed: their 1.2 million pieces take 15 to 30 s, and the scheduler alone needs several.

### Calibration

0.1.0 on 13 idle machines with 6 GB gave 1.28 / 1.35 (p50 / last).

| Model | Simulated |
|---|---|
| Separate lanes, BBR on every connection, a guessed queue of 100 ms that never drops at the sender | 1.09 / 1.23 |
| From `ss -tin` of a real crowd, all at once: queues of 50 ms; drops at the sender's own uplink, where the sharer retransmitted 15% to every peer; dropped messages; a receive window that starts at 60 KiB; BBR's allowance for aggregation | 1.27 / 1.42 |
| Links that pause for 1% of the time | 1.30 / 1.49 |

The pause is the only parameter that was fitted to ratios, among 0, 1% and 2%, on seven trials. The machines report up to 5% of stolen
CPU time. A longer round trip inside a site and slower stores did not improve the fit.

### Trials that were not fitted

p50 / last against the nominal rate. Each simulated figure is the median of three seeds, with the replicas that the trial had.

| Scheduler | Machines | Scenario, seed | Real | Simulated |
|---|---|---|---|---|
| 0.1.0 | 13 | `working-day`, 2 | 1.52 / 1.89 | 1.48 / 2.16 |
| | 13 | `slow-machines`, 101 | 1.30 / 1.36 | 1.33 / 1.35 |
| | 55 | `idle`, 101 | 1.15 / 1.22 | 1.12 / 1.33 |
| | 55 | `idle`, 102 | 1.33 / 1.34 | 1.19 / 1.23 |
| | 55 | `working-day`, 101 | 1.18 / 1.48 | 1.14 / 1.56 |
| | 55 | `working-day`, 102 | 1.38 / 1.65 | 1.23 / 1.56 |
| | 55 | `killed`, 101 | 1.15 / 1.22 | 1.12 / 1.32 |
| `7d8768d` | 13 | `working-day`, 2; modelled replicas | 1.21 / 1.32 | 1.22 / 1.54 |
| | 55 | `working-day`, 5; modelled replicas | 1.15 / 1.32 | 1.11 / 1.14 |
| `88a878a` | 13 | `idle`, 1 | 1.14 / 1.34 | 1.12 / 1.14 |
| | 13 | `working-day`, 1; modelled replicas | 1.13 / 1.20 | 1.11 / 1.15 |
| `0c33c8d` | 13 | `idle`, 1 | 1.11 / 1.14 | 1.11 / 1.15 |
| | 13 | `working-day`, 2 | 1.12 / 1.16 | 1.11 / 1.14 |
| `95821fb` | 13 | `slow-machines`, 101 | 1.14 / 1.26 | 1.12 / 1.22 |
| | 55 | `idle`, 101 | 1.11 / 1.12 | 1.10 / 1.11 |
| | 55 | `working-day`, 101 | 1.11 / 1.16 | 1.10 / 1.11 |
| `c1ebd08` | 55 | `idle`, 101 | 1.12 / 1.32 | 1.10 / 1.12 |
| | 55 | `working-day`, 101 | 1.12 / 1.15 | 1.10 / 1.11 |
| | 55 | `working-day`, 102 | 1.12 / 1.16 | 1.12 / 1.14 |
| | 55 | `working-day`, 103 | 1.13 / 1.24 | 1.12 / 1.14 |

The slow disks gave 1.69 and 1.66, against 1.66 and 1.65 simulated. **The aim of 0.03 holds for the present scheduler's median, and not for
the last machine.** That figure also varies between real runs: three of one plan with 0.1.0's scheduler gave 1.59, 1.68 and 1.79.

Two differences are known and not modelled. A real sharer had sent only 181 MB after 4 s, up to a second behind the model; it seals at
full speed meanwhile, which may be the cause. And a few real uplinks stayed near 820 Mbit/s.

### Failures and wrong guesses

- **One acknowledgement for each batch broke BBR.** A piece that was paced over several round trips stalled the window, and the estimate
  fell in every round: 2.6 with Ethernet's segments. A batch now lasts at most a third of a round trip.
- **Round trip probes lowered the estimate**, so that one link of 100 Mbit/s gave 1.98 without loss and 1.17 with it. Linux marks those
  samples as application-limited. With that, and no backoff while acknowledgements arrive, both give 1.10; real daemons reach 90% of the lossy link.
- **Plain TCP between neighbours does not measure a machine.** One had 746 Mbit/s in that test, and then received 994 in the crowd. Trials are
  simulated with nominal rates.
- **The choice of replicas was taken for noise.** With modelled replicas, the sharer's site had a p50 of 1.09 on 0.1.0's working day. With the
  trial's own it had 1.42, against 1.39 real.
