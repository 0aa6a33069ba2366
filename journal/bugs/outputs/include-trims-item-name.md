# `--include` delivered another item for a name with a final space

Found by the tests of clients.

## How it showed

`--include 'Day 1 '` wrote `Day 1`.

## Cause

Patterns were trimmed.

## Fix

Only subscriptions and watches ignore the white space around a pattern.

## Test

`pattern_selects_exactly_its_matches`. The script passed.

## Cost

An `--include` pattern with a stray space now exits 6.
