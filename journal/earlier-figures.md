# Figures of earlier releases

Comparisons and runs that the manual once published, and that a later measurement has replaced.

## A large group

With 250 daemons on 8 cores, three runs alternately with 0.1.0, 0.3.0-dev has the same traffic and
latencies, a quarter less CPU time in the `seed` storm, and 2 to 4 MB more RSS. After a heal it lists the files within 1.0 s too, but indexes are identical
after 3.0 to 4.0 s instead of 0.8 to 1.1 s. The slowest returning node needs 1.8 to 3.4 s instead of 1.3 to 1.9 s.

## A heal during a crowd

`bench.heal` with 900 daemons, for seeds 501 to 503, alternating the builds.

| Quantity | Target | `62e5c46` | `b86415c` |
|---|---|---|---|
| Equal digests, including the holdings that the crowd published meanwhile, s | 10; P1 promises 30 | **14.1, 13.5, 17.1** | **18.0, 13.9, 16.6** |
| Until the median node has every write of the partition, s | | 9.5, 7.4, 8.2 | 13.7, 8.2, 7.2 |
| The last node of the distant site, s | | 11.2, 10.4, 13.0 | 15.8, 10.6, 11.2 |
| The last node of the other sites, s | | 12.9, 12.6, 16.3 | 15.8, 12.6, 13.2 |
| TCP connections of the distant site in the first 10 s | | 183, 216, 159 | 233, 186, 208 |
| Host CPU in those 10 s | | 70%, 63%, 60% | 85%, 72%, 55% |
| A daemon's share of a core in the partition, before the crowd | | 1.10%, 1.20%, 1.06% | 1.41%, 1.19%, 1.09% |
| Idle: share of a core | 0.5% | 0.19%, 0.22%, 0.17% | 0.23%, 0.18%, 0.17% |
| Idle: sent by the median node, kB/s | | 0.36, 0.35, 0.35 | 0.35, 0.35, 0.35 |

## A studio's network

`python3 -m bench.studio.run BINARY CASE --seed SEED` at `7511c10`: real daemons on scaled links, for seeds 2001 to 2003, with the five [cases](../bench/README.md#named-cases) on separate cores of one
32-core host. The third run lost much processor time to other tenants, and is the worst in most rows. The files are small, so [learning](../docs/protocol.md#roles) is a large part of each run.

| Case | p50 | Last | Target for the last |
|---|---|---|---|
| `fast-10x`: the fast tenth | 1.28 (1.26–3.00) | **1.59** (1.40–3.13) | 1.25 |
| The others | 1.06 (1.06–1.07) | 1.09 (1.09–1.09) | |
| `narrow`: a cut of priority 10 on a full site link | 1.23 (1.18–1.36) | 1.23 (1.19–1.36) | 1.30 |
| `limit-lan`: beside machines with a rate limit | 1.20 (1.16–1.21) | 1.20 (1.17–1.25) | 1.25 |
| `flat-sites`, the control | 1.16 (1.13–1.27) | 1.17 (1.13–1.32) | |

Those runs predate the [choice of replicas by cost](../docs/performance.md#saving-repair-and-balancing). In one `limit-lan` run the cut was **not `saved`** within 160 s, and in two `fast-10x` runs that took 11 times its bound.
At `b2dee46c`, the last machine of the cell in `wifi --size-mb 44` has 1.31 (1.30–1.32).

With the [repaired zones](zone-repair.md#results), the same seeds and four cases side by side, the target of each row is 1.30:

| Case | Last |
|---|---|
| `switches --node-mbit-s 16`: six oversubscribed uplinks, the first transfer | 1.25 (1.24–1.26) |
| `desks --node-mbit-s 14 --size-mb 48`, the desks | **1.33** (1.32–1.43) |
| `desks-nested`, the same | **1.37** (1.36–2.25) |

Where half of each site accepts no connection, the last of 30 fetchers needs 1.24 (1.16–1.24) times its bound, against a target of 1.25. Where the sharer accepts none, it needs 1.22 (1.13–**1.50**), against 1.30. The worst run lacked processor time.
These are `python3 -m bench.studio.run BINARY firewalls` at `af788d9a` with seeds 5001 to 5003, and `sharer-unreachable` with [held duplicates](source-flight-limit.md#results-of-both) and seeds 6001 to 6003. [The journal](unreachable-devices.md#the-limit-and-reaching-it) has the limits.

[The figures of `25572c7f`](../docs/performance.md#a-studios-network) replaced these. They have other seeds and hosts, so small differences prove nothing. Four medians are worse than above:
the last of `switches` (1.29 against 1.25), of `desks` (1.35 against 1.33) and of `desks-nested` (1.42 against 1.37), and p50 of the fast class in `fast-10x` (1.39 against 1.28). Their causes were not traced.

`fast-2.5x` first ran on 4 cores, which were 90 to 98% busy, so it was repeated on 10 with the same seeds, both builds side by side. The saturated runs show what a shortage of processor time costs:

| Last machine on 4 cores | `8964bde` | `25572c7f` |
|---|---|---|
| Fast | 2.57 (2.54–2.69) | 1.59 (1.38–2.30) |
| The others | 1.10 (1.10–1.12) | 1.16 (1.16–1.26) |

## Crowds up to 0.2.0-dev

### A crowd on gigabit links

`python3 -m bench.multi_machine SYSTEM --scenario working-day --idle-fraction 0.5 --topology-seed 811 --seed SEED`, at `14fcebb`, for seeds 811 to 813, alternating the builds.

One machine shares 6 GB, 54 subscribe, and 55 are idle. Three of the fetchers share other files, each with two fetchers. A fetcher is a virtual machine with 4 cores, an ext4 disk and a link of 1 Gbit/s, and the daemons
are unprivileged and use CUBIC. The six sites have 6 to 48 machines and round trips of 15 to 230 ms. The bound is 48 s, from the nominal rate. The links are tunnels with an MTU of 60,000, which
makes TCP's work easier than on Ethernet, and the machines' speeds vary between runs.

| Measure | reelswarm | `3583b36` | Target |
|---|---|---|---|
| p50 | 1.076 (1.070–**1.090**) | 1.187 (1.185–1.189) | 1.08 |
| Last fetcher | **1.21 (1.18–1.29)** | 1.30 (1.29–1.30) | 1.12, and 1.17 in every run |
| CPU seconds per GB of the median fetcher | **5.4** (5.1–5.7) | 9.5 (9.4–9.5) | Half of libtorrent's |
| The other fetches, over their bound of 17 s: all of them | 2.9–4.0 | 3.3–4.4 | |
| `saved` of the other shares, likewise | 1.8–4.7 | 3.4–4.5 | |

Two or three fetchers in each run are above 1.17, [mostly those with a second download](stripe-relays.md#the-working-day-again-alternating).
About 37 idle machines relay. The median one uploads 0.6 of the file, with 9 CPU seconds and 94 MB of memory.
With a sixth of the machines killed, the survivors needed 1.09 and **1.19** (`killed`, one run at `390fda1`; the targets are 1.10 and 1.17).
Tuned libtorrent needed 2.77 and 2.79 in one working day on topology 101, without idle machines. [60 GB to 800 fetchers](../docs/simulator.md#60-gb-to-800-of-2000-machines) has only been simulated.

These have 12 fetchers in four sites, no idle machine, and topology 711. The build is `6d01801` with today's batching of events.

| Scenario | System | Runs | p50 | Last | CPU s/GB |
|---|---|---|---|---|---|
| `idle` | reelswarm | 2 | **1.17, 1.16** | **1.25, 1.26** | **6.1, 5.8** |
| | `3583b36` | 3 | 1.23 (1.17–1.26) | 1.35 (1.26–1.43) | 9.3 (9.2–9.8) |
| | libtorrent, tuned | 3 | 2.02 (1.85–2.38) | 2.04 (1.90–2.41) | 8.4 (8.1–8.7) |
| `slow-machines`, the other machines | reelswarm | 3 | **1.20** (1.19–1.22) | **1.24** (1.24–1.34) | |
| | `3583b36` | 3 | 1.23 (1.20–1.23) | 1.27 (1.23–1.29) | |
| Its machine with a disk of 150 MiB/s. Target: 1.17 | reelswarm | 3 | | **1.26** (1.15–1.31) | |
| | `3583b36` | 3 | | 1.67 | |

A [minimal program](write-once.md#roofline) with a crowd member's necessary passes uses 2.7 (2.0–3.2) CPU seconds per GB on these machines.
`limited-pairs` was last run before relays, once, at `c1ebd08`: **1.13** and **1.21**.

### Ethernet's MTU and loss without BBR

`--scenario lossy --node-mbit-s 200` at `510be5d`, with an MTU of 1,500, CUBIC, and 0.3% loss each way between sites. Plain TCP reaches 96% of the nominal rate inside a site.

| Transfer | Measure | reelswarm | `3583b36` | Target |
|---|---|---|---|---|
| 2.2 GB to 19 fetchers in three sites, 70 to 140 ms apart | p50 | 1.16 (1.13–1.16) | 1.42 (1.36–1.48) | 1.24 |
| | Last | 1.22 (1.15–1.23) | 1.53 (1.51–1.63) | 1.30 |
| 1.1 GB to one fetcher, 100 ms away | | 1.20 (1.15–1.25) | Unfinished at 2.5 | |

At 1 Gbit/s with the same loss, the simulator gives **1.35 to 1.59**, and 2.5 for the last fetcher ([journal](site-lanes.md#what-is-left)).

### Crowds on scaled links

`python3 -m bench.flash_crowd SYSTEM OPTIONS`, on 32 cores with data on tmpfs. Small runs shared the host. These are at `f075572`, with seeds 511 to 513:

| Options | Measure | reelswarm | `3583b36` | Target |
|---|---|---|---|---|
| `--scenario heterogeneous --scale sparse --size-mb 48`: 400 of 1,000 uneven nodes. Two runs | p50 | **1.09, 1.10** | 1.23, 1.25 | 1.06 |
| | p99 | **1.21, 1.21** | 1.89, 1.86 | 1.15 |
| | `saved` | 1.15–1.20 | 1.27–1.34 | 1.2 |
| `--probes`: 30 fetchers | p50 | 1.24 (1.15–1.25) | 1.13 (1.12–1.15) | |
| | p99 | 1.28 (1.24–1.29) | 1.20 (1.18–1.21) | |
| | A small fetch during the crowd | **2.9 s** (2.1–3.7) | 3.4 s (2.6–4.1) | 1.5 s |

The small crowd is slower than at `3583b36`, while the small fetches take precedence over it. In the uneven one, the busiest site imports 1.6 to 1.7 copies.

These are single runs of seed 11 at `dc48ef4`, **before relays**, and have not been repeated:

| Options | Fetchers | p50 | p99 | Target | Copies into the worst site |
|---|---|---|---|---|---|
| None | 30 | 1.12 | 1.15 | 1.15 and 1.25 | 1.10 |
| `--scale large` | 800 | **1.105** | **1.122** | 1.08 and 1.10 | 1.12 |
| `--scenario heterogeneous --scale medium` | 264 | **1.21** | **1.78** | 1.12 and 1.45 | 1.33 |
| `--scenario heterogeneous --scale large --size-mb 19` | 800 | **1.28** | **1.72** | 1.20 and 1.45 | **2.46** |
| `--scenario uneven` | 30 | 1.08 | 1.20 | 1.25 and 1.6 | 1.72 |
| `--scenario slow`, the other fetchers | 30 | 1.14 | 1.17 | Not slowed | 1.25 |
| `--scenario killed` | 30 | 1.15 | 1.16 | p99 1.3 | 1.07 |
| `--wan-mbit-s 3`: site links at half the node rate | 30 | 1.23 | 1.37 | | 1.10 |

The link counters omit most packet headers, about 0.04 of a copy.

| Baseline, on other hosts | 30 fetchers, p50 and p99 | 800 fetchers, one run with 2 disk threads |
|---|---|---|
| libtorrent, tuned | 1.76 (1.75–1.78) and 1.79 (1.78–1.87) | 1.63 and 1.70 |
| libtorrent, defaults | 2.47 (2.44–2.58) and 2.67 (2.64–2.67) | 3.77 and 4.12 |

![Completion times of 30 fetchers, with 0.1.0](../docs/images/completions.png)

These have been measured only with the scheduler of 0.1.0:

| Options | Result |
|---|---|
| `--scale full` | p50 1.099 (1.098–1.101), p99 1.118 (1.114–1.121) |
| `--subscribe` | p50 1.12, p99 1.15 (1.14–1.17) |
| `--scenario throttled-disks` | p99 1.17 (1.17–1.19) |
| `--scenario sharer-killed` | Every fetch completes |
| `--probes` | An entry reaches 99% of the nodes in 0.61 s (0.53–0.71) |
| `--wan-mbit-s 1.2` | p50 1.21 (1.20–1.22), p99 1.73 (1.69–1.80) |

#### Peak hour

`python3 -m bench.peak_hour BINARY` at `f075572`, two runs each on a shared host. Ratios are against idle links.

| Ratio | reelswarm | `3583b36` | Target |
|---|---|---|---|
| The crowd, p50 | **1.45, 1.33** | 1.44, 1.32 | 1.25 |
| The crowd, p99 | **1.75, 1.53** | 1.74, 1.51 | 1.5 |
| Other fetches, p50; p99 | **3.0**, 2.5; 12, 15 | 3.0, 2.3; 8.4, 14 | p50 2.5 |
| `saved` of the other shares, p50; p99 | 3.4, 3.5; 13, 17 | 4.1, 3.4; 22, 21 | p50 3.6 |

### Competing transfers

`python3 -m bench.contention BINARY --scenario SCENARIO` at `f075572`, on a shared host. Cells have the range of three runs, in seconds, of
[the transfer that should not wait](../bench/README.md#contention).

| Scenario | reelswarm | `3583b36` |
|---|---|---|
| `busy-seeder` | 0.17–0.18 | 0.7–10.9 |
| `piece-sizes`, with a bound of 5.8 | 8.3 | 11.3–13.8 |
| `slow-seeder` | 6.2 | 70.5 |
| `many-fetches` | 2.6 | 100, or unfinished |
| `pending-share` | 17–20 | 88–128 |

In `pending-share`, the first crowd pays for that: its last fetcher needs 1.27 to 1.31, against 1.07 to 1.15.
