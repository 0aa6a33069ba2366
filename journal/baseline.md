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
