# The daemon did not start while the volume of a configured rule hung

Found by the tests of the operator's tools.

## How it showed

The daemon opened no socket. With a running one, `config`, `doctor` and SIGHUP hung.

## Cause

Loading `config.toml` compared the rules' directories without a timeout.

## Fix

It uses [the bounded comparison](hung-rule-volume-hangs-daemon.md), with 1 s. Each watch repeats that when it
starts.

## Test

The script, which fails without the fix. It covers only the start.

## Cost

Each load of the configuration takes 1 s longer while the volume hangs.
