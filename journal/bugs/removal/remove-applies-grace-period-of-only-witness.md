# `remove` refuses a harmless removal if its only witness has a longer grace period

Found by a test that tried to break an earlier fix.

## How it showed

A stopped laptop's pins had expired. Only an archive with a longer `grace_period` answered, and `remove` exited 1.

## Cause

A regression of [this fix](remove-uses-admin-grace-period.md), which applies the shortest period of the witnesses
that answer.

## Fix

Not fixed. The admin's device cannot tell whether its own setting or the witness's is the laptop's, and the other choice
loses files. The earlier fix stays. Starting another upgraded device, or `--force`, ends the refusal.

## Test

`tests/scenarios/removal/xfail_ignores_longer_grace_period_of_only_witness.py` is expected to fail.
