# A storage device that has the base can receive a whole version

Open. Found by the fault test's `deltas` check, once that covered every device instead of the median.

## How it showed

In 2 of 16 measured versions (`versions`, seeds 1 and 2), storage devices received 0.95 to 1.28 of a 16 MB share, seconds after they had fetched its base.
Two later runs, with 15 versions, did not repeat it. Every workstation stayed under half, and every output was right. It costs only time.
At `b5f61bd`, seed 1, one device received 2.17 times a 16 MB share in one round.

## Cause

Not established. Those devices take the first pins, which start while the sharer is sealing, so they may request whole pieces before they know the base.

One way is reproduced: a transfer opens its base once, when it learns of it, so a base that becomes complete later is never used.
By reading, neither is one if the partial copy was first opened for an upload. Whether either caused those runs is not known.

## Fix

None was attempted, because it affects only speed.

## Test

`python3 -m faulttest BINARY --scenario versions --duration-s 600` fails `deltas` in some runs.
`versions/xfail_fetch_reuses_base_that_arrives_later.py` shows the late base, and is expected to fail.
