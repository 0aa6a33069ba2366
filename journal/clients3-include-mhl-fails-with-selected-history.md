# `--include` of a history and of part of its clips fails with `--mhl`

Found by the tester of the clients.

## How it showed

The output is published, and the command exits 1 and says that the share lacks a clip.

## Cause

A selected history requires each of its clips in the output.

## Fix

Not fixed, and not attempted for lack of time. The history could be left out, as a partly selected one is.

## Test

The script in `tests/reproductions/open`, which is expected to fail.
