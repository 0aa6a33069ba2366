# `604.800 s` was read as ten minutes

Found by the tests of the operator's tools.

## How it showed

`grace_period = "604.800 s"`, a week with a thousands separator, was accepted. `config` also omitted `relay`.

## Cause

Only sizes and rates were checked for that ambiguity.

## Fix

Configured durations have the same check, and `config` prints `relay`. Options such as `--timeout 2.500` stay valid,
because scripts format seconds like that.

## Test

`errors_name_the_line`, and the script.

## Cost

A configuration with such a duration has to be corrected before the daemon starts.
