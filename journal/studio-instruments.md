# Measuring a crowd on a studio's network

## The problem

The simulator and the testbed knew flat sites only. Each hard network had a script of its own, with a bound computed by hand, and two prototypes
had been tuned on exactly those scripts. Nothing combined switches, mixed rates, Wi-Fi and other work, and nothing was held out.

## The design

One description, `bench/studio/description.py`, feeds the bound, the simulator, real daemons in namespaces and separate machines. Rates and times are
multiples of one machine's link and bound, so a case runs at any scale. [The manual](../bench/README.md#studio) lists the cases and the generator's features.

| Choice | Alternative | Why |
|---|---|---|
| Switches are a tree inside a simulated site | A simulated site for each switch, under one label | Sites do not nest, and all sites advance in steps of the shortest delay between two, which would be 0.2 ms |
| The simulator reports the pieces between each pair of nodes | Byte counters on links | The copies of each file stay separate, also for a second transfer, and use the routes of the bound |
| A real switch is a router namespace | A Linux bridge | Faults, counters and rate limits then work as they do for a site |
| Separate machines have a rate limit between each two segments | Routing through a gateway machine | It needs no forwarding. But it limits pairs, not uplinks, so it has no nesting and no desk switches |

## A full queue

The earlier model dropped a whole batch of up to 5 ms at a full queue, and sent it again from its source. With 2 ms on every port, a flat gigabit site then had 1.28 to 1.37.
Real TCP loses single segments. Cells are the p50 of one run, or the range of two.

| Model | `flat-shallow`, 200 Mbit/s | 40 Mbit/s | 1 Gbit/s | `narrow-alone` | `wifi`, wired |
|---|---|---|---|---|---|
| A batch of four or more segments passes, and only shrinks its sender's window | 1.52 | 1.14 | 1.10 | 1.72 | 2.19 |
| It waits at that link for a round trip and one queue | 1.04 | 1.28 | 1.05 | 1.60–1.69 | 2.70–2.86 |
| **The same, and a batch needs room for its size, up to half of the queue** | 1.03 | 1.16 | 1.04 | 1.05–1.06 | 1.64–2.01 |
| Real daemons | Overloaded | 1.14 | Overloaded at 500 Mbit/s | 1.10 | 1.09–1.68 in three runs |

The first two models were wrong in the same way: large batches kept the queue over its limit, so short batches lost every retransmission and backed off for
up to 6 s. I first blamed the unbounded queue alone. A real queue is limited in bytes, and admits a short packet when a long one no longer fits.
A fourth model, whose drop probability grew with the excess, gave 1.1 to 1.2 for `narrow-alone` and 3.0 for `narrow`, where real daemons have 4.6.

Real ports of 2 ms could not be measured at 1 Gbit/s, because small token buckets saturate the cores. The testbed's default queue of 192 KiB holds about as many packets
as such a port, and costs nothing measurable. A queue of 15 packets does slow real TCP, so generated studios give each port at least 64 KiB.

## Calibration

The swarm of `8964bde`, at the same rates and sizes. Cells are p50 / last of one run with the same seed. Real cores were 26 to 83% busy, and every output matched its source.

| Case | Simulated | Real |
|---|---|---|
| `flat-sites` | 1.09 / 1.13 | 1.15 / 1.17 |
| `switches` | 2.71 / 2.93 | 2.68 / 3.29 |
| `narrow`; `narrow-alone` | 4.43 / 4.52; 1.06 / 1.07 | 4.62 / 4.81; 1.10 / 1.11 |
| `fast-only` | 1.16 / 1.24 | 1.23 / 1.28 |
| `homes`, the studio's fetchers | 1.35 / 1.38 | 1.50 / 1.52 |
| `sharer-unreachable` | 1.76 / 1.78 | 1.41 / 1.44 |
| `flat-shallow` at 40 Mbit/s; at 120 Mbit/s | 1.16 / 1.16; 1.03 / 1.03 | 1.14 / 1.14; 1.14 / 1.14 |
| `studio-60` with seed 1001: standard; fast | 1.04 / 1.07; 1.21 / 1.56 | 1.06 / 1.11; 1.38 / 1.59 |
| `studio-60` with seed 1003: standard; fast | 1.92 / 2.06; 3.67 / 4.27 | 1.19 / 1.49; 2.01 / 3.10 |
| `limit-lan`, with different seeds | 3.40–3.52 / 3.57–3.68 | 3.04 / 3.63 |

The queue model was chosen on `narrow-alone` and `flat-shallow`, so those rows are no independent check. A seed does not fix the importers of a real run, because device IDs are
random: three real runs of `wifi` had 1.09, 1.54 and 1.68. That may explain seed 1003, which I did not repeat. Real sharers sent 1.4 to 1.6 copies behind a full queue, and simulated ones 1.0.
Real slow disks had 1.95 to 2.11 against 1.13 to 1.37, since `8964bde` reads an output back after the transfer and the simulator does so during it.

## Bounds that were too generous

I compared the cut's bounds with and without the other shares in 68 generated studios, and looked for ratios below 1 in all simulated named cases and in 20 studios.

| Finding | Change |
|---|---|
| The studio's fetchers in `homes-slow` had 0.75. The older benchmarks' fair share of all uplinks charged them for the homes' slow uplinks | A studio's bound has no such term. They now have 1.40 to 1.46. The older benchmarks keep it, so that their figures stay comparable |
| In one `studio-2000`, other files raised the median bound 2.7 times and the worst 5.4 times. Site links had only 2 node rates, and each file got an equal part even if its own path could not carry that | A competing file is limited to its own path, and that studio has the main job's site links. With both changes, the median is not raised and the worst is doubled. The first changed none of the 60 smaller studios |
| `narrow-alone` was `saved` at 2.1, because the bound ignored the only way to another site | Too strict. The bound now takes the path to the best replica |

Ratios below 1 remain only where files compete: 0.83 and 0.97 for a cut beside other files of its priority, and 0.5 for one of the other files. Such a fetch takes more than its fair part.
With the same priority, other files raise the bound of some fetchers in 12 of 40 small studios, by up to 66%. Read the `other` ratios beside the cut's.

## The baseline: the swarm of `8964bde`, simulated

Cells are p50 / last over each machine's own bound.

### Named cases at the scale of the real runs

Ranges over seeds 1000 and 1001.

| Case | Standard machines | Other classes | Most copies into a switch |
|---|---|---|---|
| `flat` | 1.07 / 1.08–1.10 |  |  |
| `flat-sites` | 1.09 / 1.13 |  |  |
| `flat-small` | 1.02 / 1.03 |  |  |
| `flat-shallow` | 1.03 / 1.03 |  |  |
| `flat-idle` | 1.06–1.07 / 1.11–1.12 |  |  |
| `switches` | 2.82–3.62 / 2.91–3.64 |  | 10.0 |
| `switches-deep` | 2.42–2.89 / 2.95–3.66 |  | 10.4 |
| `switches-labelled` | 1.11–1.12 / 1.17 |  | 1.0 |
| `switches-3x40` | 1.39–1.57 / 1.40–1.60 |  | 13.7 |
| `switches-nested` | 2.45–2.77 / 2.79–2.92 |  | 7.9 |
| `switches-opposite` | 2.74–2.76 / 2.94–3.04 |  | 5.1 |
| `switches-vpn` | 2.76–3.24 / 3.06–3.31 | vpn 1.62–1.75 / 1.65–1.84 | 8.7 |
| `desks` | 1.71–2.09 / 1.71–2.15 | desk 3.54–3.78 / 4.43–4.94 | 4.8 |
| `desks-nested` | 2.28–3.16 / 2.60–3.19 | desk 2.99–3.68 / 3.95–4.27 | 9.3 |
| `desks-sharer` | 1.84–2.70 / 1.84–2.71 | desk 3.02–3.84 / 5.72–6.02 | 5.7 |
| `fast-10x` | 1.05–1.07 / 1.11–1.12 | fast 9.92–9.99 / 10.29–10.56 |  |
| `fast-2.5x` | 1.06 / 1.11–1.13 | fast 2.49–2.56 / 2.61–2.63 |  |
| `fast-majority` | 1.01 / 1.02 | fast 1.23–1.24 / 1.25–1.27 |  |
| `fast-alone` | 1.10 / 1.14 | fast 10.60–10.69 / 10.63–10.82 |  |
| `fast-late` | 1.06–1.07 / 1.09–1.11 | fast 8.46–10.31 / 10.03–10.40; late 6.93–8.81 / 9.01–9.04 |  |
| `fast-only` |  | fast 1.16–1.18 / 1.20–1.24 |  |
| `limit-lan` | 3.40–3.52 / 3.57–3.68 |  |  |
| `limit-wan` | 2.40–2.48 / 2.50–2.52 |  |  |
| `limit-link` | 1.13 / 1.16–1.27 |  |  |
| `wifi` | 1.56–1.61 / 1.59–1.62 | wifi 1.37–1.41 / 1.41–1.44 |  |
| `narrow` | 3.24–5.19 / 3.31–5.27 |  |  |
| `narrow-replicas` | 3.43–3.93 / 3.43–4.51 |  |  |
| `narrow-alone` | 1.03–1.09 / 1.03–1.09 |  |  |
| `labels-wrong` | 1.14–1.20 / 1.17–1.25 | traveller 1.40–1.48 / 1.49–1.69 |  |
| `labels-wrong-sharer` | 1.08–1.09 / 1.13 |  |  |
| `homes` | 1.27–1.35 / 1.34–1.38 | home 1.10 / 1.11 |  |
| `homes-slow` | 1.40–1.46 / 1.45–1.49 | home 2.10–2.11 / 2.17–2.21 |  |
| `sharer-unreachable` | 1.76–2.08 / 1.76–2.08 |  |  |
| `sharer-reachable` | 1.07 / 1.10 |  |  |
| `sharer-sleep` | 1.05 / 1.06–1.07 |  |  |
| `firewalls` | 1.12–1.16 / 1.14–1.24 |  |  |
| `late` | 1.10 / 1.13–1.15 | late 1.02–1.03 / 1.04 |  |
| `sleepers` | 1.14–1.21 / 1.16–1.21 | sleeper 1.12–1.15 / 1.14–1.17 |  |
| `frozen` | 1.18–1.23 / 1.21–1.26 | frozen 1.12–1.13 / 1.16–1.20 |  |
| `partition` | 1.15–1.18 / 1.16–1.19 | partitioned 1.16–1.21 / 1.17–1.23 |  |
| `old-file` | 1.07 / 1.20–1.32 |  |  |
| `slow-disks` | 1.11–1.13 / 1.17–1.55 | disk 1.18–1.22 / 1.30–2.01 |  |
| `overlapping` | 1.12–1.13 / 1.18–1.24 | both 1.02–1.03 / 1.05–1.06 |  |
| `busy-members` | 1.08–1.09 / 1.11–1.12 | busy 1.10–1.11 / 1.11–1.12 |  |

### Named cases at the simulator's scale

Seed 1000. Most have 1 Gbit/s and 4 GB.

| Case | Standard machines | Other classes | Most copies into a switch |
|---|---|---|---|
| `flat` | 1.01 / 1.02 |  |  |
| `switches` | 3.43 / 3.66 |  | 10.4 |
| `desks-nested` | 3.79 / 3.79 | desk 3.80 / 4.20 | 11.3 |
| `fast-10x` | 1.03 / 1.11 | fast 6.02 / 10.36 |  |
| `narrow` | 2.49 / 2.49 |  |  |
| `limit-lan` | 4.28 / 4.39 |  |  |
| `wifi` | 1.01 / 1.02 | wifi 1.19 / 1.22 |  |

### Held-out studios

200 Mbit/s and 3 GB. The largest has 50 Mbit/s and 500 MB, and did not await its Wi-Fi and VPN machines. The last column has the most copies into one switch.

| Studio, seed | standard | fast | desk | wifi | disk | narrow | vpn | sleeper | late | Copies |
|---|---|---|---|---|---|---|---|---|---|---|
| 60, 1000 | 1.31 / 1.32 |  |  | 1.27 / 1.33 | 1.11 / 1.29 | 1.29 / 1.29 | 1.22 / 1.58 |  | 1.03 / 1.10 | 4.9 |
| 60, 1001 | 1.02 / 1.08 | 1.31 / 1.68 |  |  | 1.13 / 1.18 | 1.08 / 1.08 |  | 1.01 / 1.01 | 1.01 / 1.01 | 3.0 |
| 60, 1002 | 2.69 / 2.69 |  | 2.69 / 2.70 | 1.47 / 1.56 | 2.54 / 2.69 |  | 1.59 / 1.59 |  |  | 5.0 |
| 60, 1003 | 1.15 / 2.62 | 2.53 / 6.54 | 1.49 / 1.49 |  | 1.33 / 1.36 |  |  |  |  | 3.0 |
| 60, 1004 | 1.12 / 1.37 |  |  | 1.35 / 1.38 | 1.11 / 1.36 | 1.11 / 1.11 | 1.26 / 1.26 |  |  | 7.1 |
| 60, 1005 | 1.02 / 1.05 |  |  |  |  | 1.08 / 1.08 | 1.02 / 1.02 | 1.02 / 1.03 |  |  |
| 60, 1006 | 1.06 / 1.64 | 3.28 / 13.12 | 1.32 / 2.02 | 1.14 / 1.17 | 1.33 / 1.43 |  |  | 1.04 / 1.40 |  | 3.9 |
| 60, 1007 | 1.68 / 1.69 | 1.68 / 1.69 | 1.16 / 1.64 | 1.27 / 1.30 | 1.11 / 1.11 |  | 1.61 / 1.61 | 1.34 / 1.49 | 1.15 / 1.21 | 4.1 |
| 60, 1008 | 1.86 / 1.86 | 1.86 / 1.86 | 2.11 / 2.11 |  |  | 1.52 / 1.53 | 1.82 / 1.82 |  |  | 1.2 |
| 60, 1009 | 2.26 / 2.26 | 22.58 / 22.58 | 2.75 / 2.78 |  | 1.17 / 1.91 |  | 1.89 / 1.89 |  |  | 6.8 |
| 150, 1000 | 2.35 / 2.53 |  |  | 1.22 / 1.60 | 1.35 / 2.09 | 1.13 / 1.13 | 1.30 / 1.49 |  | 1.03 / 2.37 | 7.6 |
| 150, 1001 | 1.06 / 1.51 | 2.12 / 2.67 |  |  | 1.07 / 1.51 | 1.50 / 1.56 |  | 1.02 / 1.03 | 1.01 / 1.01 | 12.8 |
| 150, 1002 | 2.93 / 3.27 |  | 2.23 / 3.09 | 1.21 / 2.98 | 2.11 / 2.90 |  | 1.75 / 1.75 |  |  | 10.4 |
| 150, 1003 | 1.06 / 1.18 | 2.61 / 2.61 | 1.35 / 1.51 |  | 1.15 / 1.30 |  |  |  |  | 7.3 |
| 150, 1004 | 2.19 / 2.49 |  |  | 1.93 / 2.52 | 1.41 / 1.67 | 1.49 / 1.49 | 1.83 / 2.03 |  |  | 3.8 |
| 150, 1005 | 1.03 / 1.06 |  |  |  |  | 1.16 / 1.16 | 2.24 / 2.42 | 1.02 / 1.02 |  |  |
| 2000, 1004 | 3.08 / 4.33 | 30.33 / 33.54 | 3.35 / 4.10 |  | 2.64 / 3.67 | 3.64 / 3.68 |  | 2.80 / 3.18 | 2.62 / 3.64 | 23.4 |

No studio has every class within 1.15 but the one of 60 machines with seed 1005, which has no switches.

### Hard cases

- **Difficulties multiply.** Fast machines alone have 10. Among switches they have 23 and 33, and finish with the congested standard machines.
- **A sharer behind a narrow uplink slows everyone.** With seed 1008 of `studio-60`, no switch imports more than 1.2 copies, but one exports 3.9.
- **Desk switches slow machines that are not behind them:** 1.7 to 2.1 in `desks`, and up to 2.7 with the sharer behind one.
- **Other shares starve.** In the largest studio one fetch needed 49 times its bound, and one share 84 times to be `saved`.
- **A fast sharer with a slow replica** is `saved` at 10 times its bound, also in `fast-only`, where the crowd has 1.2.
- **Slow disks leave a tail among other machines:** 1.55 in one run of `slow-disks`.
- **Machines on a VPN** have 2.2 to 2.4 even without switches, in `studio-150` with seed 1005.

## The simulator's speed

A flat gigabit crowd takes 35 µs for each delivered piece. Behind congested switches it takes four to six times as long, with 11 messages for each piece. The profile is flat.
The production `Swarm` has at least 45%, mostly in `Exchange::advance`, `Peer::count_timely_slots` and `can_take_offer`, which scan all peers at each event. The largest part of the simulator's
own time was its heap. One integer as the key, instead of a tuple, gained 5 and 12% by the best of five runs. The host was busy, and the runs spread further than that.

The largest studio took 49 core-minutes with 500 MB, and kept two cores busy with `--threads`. 60 GB has 15 times the pieces, so that run needs hours with this swarm.

## What remains

- `studio-2000` has not run with 60 GB. [A later entry](swarm-event-cost.md) has a run with 6 GB.
- The steps for separate machines have run only as 16 processes on loopback addresses, without rate limits. Their TCP goodput is a constant, not a measurement of each machine.
- `frozen` stops random fetchers, of which most are importers. It does not look for the busiest. `busy-members` does not force members to be replicas.
- `sharer-restart-sealing` ends with the fetches' error on `8964bde`, so it has no baseline ratio. The simulator treats a restart as sleep.
