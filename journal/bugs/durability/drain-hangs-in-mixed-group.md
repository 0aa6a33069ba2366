# `drain` waited without a reason in a mixed group

Found by the tests of the first fixes.

## How it showed

An upgraded device with the pin of a retracted file drained until its timeout, while the others ran 62e5c46. It named no
cause.

## Cause

The handover of retracted files, which an earlier fix added, needs two upgraded receivers. Failures were logged only at
the debug level.

## Fix

The status of the drain has a `waiting_reason` that names the outdated devices, and the command prints it.

## Other attempts and what remains

Ending the drain as 62e5c46 does would bring back bugs/retention/drain-drops-recoverable-pins.md. An earlier release has no
request that stores a retracted file.

## Test

`tests/scenarios/upgrades/drain_ends_in_mixed_group.py`.

## Cost

The drain still waits for two upgraded machines, or for the end of the grace period.
