# The simulated year of seed 0 makes no progress after day 128

Found by the simulated years at `3c47a5d`.

## How it showed

The run reached day 128 in three minutes, and then printed no further progress for 38 minutes at a full core. It had no
violation until then. At `b5f61bd`, the same seed ran for 325 days.

## Cause

Not established. In four samples of its stack, it was delivering events to replicas, and its memory stayed at 37 MB. An
endless exchange of messages between devices fits that, and would be a bug of the product. So does a fault of the simulator.
A run with `--trace` reached only day 77 in its five minutes.

## Fix

Not fixed. The other 15 runs and the 10,000 seeds of the fault simulator ended.

## Test

`reelswarm-sim year --first-seed 0 --seeds 1` at that commit. CI has no expected failure for it.
