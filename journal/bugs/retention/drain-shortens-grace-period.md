# A handover shortened the grace period

Found by the tests of the first fixes.

## How it showed

After `drain`, a retracted file had only the receivers' own `grace_period` left, and `recover` failed days early.

## Cause

A receiver could only subtract from its own period, and one that already had the file kept its own time.

## Fix

The stored difference to the own period is signed, and an upload extends an existing period too, by a year at most. The
receiver subtracts the duration of the upload, so that repeated uploads add no time.

## Other attempts and what remains

A first fix moved the start of the period into the future. That missed receivers with a copy, and downtime would not
have counted until then. It was reverted with another fix for a test failure that neither had caused; see
bugs/removal/erasure-verdict-counts-removed-holder.md.

## Test

`retired_holders_hand_over_a_retracted_file_with_its_remaining_time`, with receivers that have one hour.

## Cost

A device can keep a retracted copy for longer than its own `grace_period`.
