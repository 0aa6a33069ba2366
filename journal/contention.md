# Priorities under contention

## Problem

The device scheduler ordered files inside a link's window, but four limits outside it ignored that order. [`bench.contention`](../bench/README.md#contention)
reproduces each; [performance.md](../docs/performance.md#competing-transfers) has the current figures. The figures here are single runs of debug builds,
several at a time on 32 cores.

| Case | `3583b36` | Cause | After |
|---|---|---|---|
| 100 kB at priority 100 from a seeder of 60 fetches | 6.6 s | A request beyond 48 served files was refused, and retried once a second | 0.5 s |
| 8 MiB beside a job of 1,000 MiB at priority −5; the bound is 5.8 s | 11.5 s | All files shared a peer's credit, and a file with large pieces had a larger initial credit, so the other kept only its first slot. Each file also sized the window by its own pieces | 8.5 s |
| A job behind one of a higher priority whose seeder is slow | 70 s | Only the highest priority ran | 6.3 s |
| 1,000 fetches of 20 kB | Timeouts at 120 s | By reading: each new fetch updated the class of every file, and each update visited every flow. Each refused request cost its sender 200 units of its message budget every second | 3.4 s |
| `saved` of 6 MiB while crowds follow each other | 119 s | A weight of 1/64 | 18 to 27 s |

The first benchmark of the busy seeder did not reproduce the fault (1.3 s in both builds). At 12 Mbit/s, each of 48 files waited over 200 ms between
two pieces, counted as idle, and was replaced. It now runs at 200 Mbit/s.

## Serving slots

| Option | Verdict |
|---|---|
| Raise the limit (reasoned) | Any limit is reached by a storage device, and a copy of 60 GB holds 13 MB of hashes |
| Queue fetches at the fetcher (reasoned) | It does not help when the requests come from many devices |
| **Queue requests at the seeder, by demand** | Needs no new message, since an unanswered `Open` already waits. Equal demands take turns of 5 s, and each class keeps two slots |

## When to start a job of a lower priority

The first plan was to start one while the downlink has no queue. With a single seeder, the delay of its messages cannot tell its uplink from
this device's downlink, so that fails in the very case at hand. A job now starts if it has a holder that no running job has. It runs in the
lowest class, where it takes what the others leave. The lowest class used to have 1/8 of the weight for each file; it now has that for all its files together.

## The weight of data at risk

Simulated, medians of seeds 1 to 3. "Short" gives an equal weight to a first replica that the link carries in 10 s.

| Short | Uplink, downlink | Working day: last fetcher; `saved` of the other shares | Peak hour: crowd p50; `saved` p95 |
|---|---|---|---|
| No | 1/64, 1/64 | 1.119; 3.58 | 1.59; 19.7 |
| Yes | 1/64, 1/64 | 1.119; 3.58 | 1.60; 11.7 |
| Yes | 1/8, 1/16 | 1.135; 3.57 | 1.59; 12.1 |
| Yes | 1/2, 1/16 | 1.136; 3.57 | 1.65; 11.9 |
| Yes | 1/8, 1/8 | 1.171; 3.54 | 1.64; 12.0 |
| Yes | 1/4, 1/8 | 1.174; 3.55 | 1.59; 12.2 |

The rule for short replicas gives the whole gain. A weight on the downlink delays the replica's own copy of the cut by as much, and one on the
uplink costs nothing measurable. The choice is 1/4 and 1/16, which lets a large share progress through any sequence of crowds.
