# A handover shortened the grace period

Found by the tester who rechecked these fixes.

## How it showed

After `drain`, a retracted file had only the `grace_period` of the receivers left.

## Cause

The receiver could only subtract from its own period.

## Fix

It starts its period in the future by the difference, a year at most.

## Test

`retired_holders_hand_over_a_retracted_file_with_its_remaining_time`.

## Cost

A device can keep such a copy for longer than its own `grace_period`. One that already retains the file keeps its own
time.
