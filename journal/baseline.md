# Baseline

Commit `d6168937dce3`, tagged `baseline`, is the first whose binary did the main job on real daemons. The README, the CI
script and the architecture and protocol pages came later. Later versions are measured against it.

| Check | Result on 32 cores, one run each |
|---|---|
| Flash crowd at `small`, original testbed | p50 1.144, p99 1.229, no incomplete or mismatched output. 1.08 copies from the sharer, 1.10 into the worst site |
| The same with `bench/` | p50 1.160, p99 1.252, and 1.58 copies into the worst site |
| A 4.4 GB file | Equal digests in 13.3 s, with a peak RSS of 112 MB |
| A 20 MB ProRes file made with ffmpeg, on 2 cores | Equal digests |

Two runs on a saturated 2-core machine do not count: `small` gave a p99 of 1.92, and the 4.4 GB file was 82% sent at its
timeout of 150 s.

## Against commit `7002056`

Alternate runs on an otherwise idle 32-core host.

| Work | `baseline` | `7002056` |
|---|---|---|
| `large`, p50 | 1.161, 1.169, 1.156 | 1.157, 1.159, 1.157 |
| `large`, p99 | 1.164, 1.169, 1.157 | 1.185, 1.188, 1.184 |
| `large`, host CPU | 96%, 90%, 95% | 81%, 80%, 80% |
| 2 GB on 32 cores | 1.76, 1.77, 1.81 s | 1.63, 1.66, 1.79 s |
| 2 GB on 2 cores | 6.69, 6.59, 6.37 s | 6.51, 6.62, 6.49 s |

The baseline's 16 KiB pieces give the better p99, although its runs exceed the 85% of host CPU at which a run counts. The
later 32 KiB pieces use 23% less CPU. One to one, the ranges overlap.

## Against `583c8ba`

Alternate runs on one host for the crowds (`583c8ba`), and on another, with much CPU steal, for 2 GB (`dc10087`).

| Work | `baseline` | `583c8ba` |
|---|---|---|
| `small`, p99 | 1.270, 1.201, 1.628 | 1.154, 1.154, 1.160 |
| `large`, p50 | 1.153, 1.152, 1.155 | 1.099, 1.098, 1.098 |
| `large`, p99 | 1.159, 1.157, 1.159 | 1.118, 1.116, 1.117 |
| `large`, CPU s/GB | 119, 114, 118 | 61, 61, 57 |
| `large`, host CPU | 97%, 94%, 96% | 55%, 56%, 53% |
| 2 GB on 2 cores | 9.5, 12.0, 9.0 s | 6.9, 5.9, 7.1 s |
| 2 GB on 8 cores | 2.4, 4.4, 3.2 s | 5.2, 1.9, 2.1 s |
| 2 GB on 32 cores | 1.8, 4.7, 3.0 s | 4.7, 1.3, 1.2 s |

The peak hour looked worse, with a median fetch of 47 s (19 to 52) against 20 s (14 to 48). With equal seeds there was
[no such difference](crowd-scheduler.md#several-files-at-once).

## Against `f14b479`

Alternate runs on one host. The later commit's runs at `small` shared the host with other benchmarks.

| Work | `baseline` | `f14b479` |
|---|---|---|
| `small`, p99 | 1.630, 1.185, 1.185 | 1.160, 1.159, 1.157 |
| `large`, p50 | 1.161, 1.154, 1.155 | 1.098, 1.100, 1.100 |
| `large`, p99 | 1.165, 1.161, 1.161 | 1.115, 1.113, 1.119 |
| `large`, CPU s/GB | 121, 116, 116 | 57, 62, 60 |
| `large`, host CPU | 97%, 94%, 95% | 52%, 57%, 55% |
| 2 GB on 2 cores | 15.6, 8.7, 9.0 s | 4.7, 4.7, 4.5 s |
| 2 GB on 32 cores | 1.70, 1.65, 1.70 s | 1.13, 1.11, 1.14 s |

## Against the release

| Work | Commit | `baseline` | That commit |
|---|---|---|---|
| `small`, p99, alternately | `70eddb1` | 1.163, 1.851, 1.181 | 1.150, 1.150, 1.148 |
| 2 GB on 2 cores, alternately | `70eddb1` | Cut off by my time limit, 6.26, 6.27 s | 4.80, 4.79, 4.67 s |
| 2 GB on 8 cores, alternately | `70eddb1` | 2.30, 2.22, 2.29 s | 1.68, 1.49, 1.73 s |
| `small`, p99, alternately | `97ba9ee` | 1.171, 1.213, 1.211 | 1.151, 1.151, 1.173 |
| `large`, p99 | `97ba9ee` | Not repeated | 1.119 |
| `small` on a 2-core host, p99, alternately | `74971e0` | 1.212, 1.272, 1.191 | 1.159, 1.160, 1.163 |
| Its host CPU; above 85% a run measures the host | `74971e0` | 98%, 94%, 97% | 73%, 73%, 74% |
| 2 GB on that host, alternately | `74971e0` | 7.21, 6.99, 6.64 s | 5.96, 6.86, 6.42 s |
| The same at 1 Gbit/s, as a ratio | `74971e0` | 1.085, 1.081, 1.087 | 1.035, 1.032, 1.020 |
| `small` on that host, p99; `baseline` again saturated it | `7c80a14` | 1.180, 1.172, 1.182 | 1.155, 1.171, 1.166 |
| 2 GB on that host | `7c80a14` | 6.20, 9.40, 6.21 s | 4.10, 5.68, 3.95 s |
| The same at 1 Gbit/s | `7c80a14` | 1.029, 1.062, 1.021 | 1.041, 1.015, 1.011 |

On that host, each transfer has overlapping ranges in one of the two series, although the commits differ only in a log message. The last alternate runs at `large` are those of `f14b479`, because the time allotted to the dedicated 32-core host was spent.
