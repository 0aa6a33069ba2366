# A waiting job took the space of an urgent one

Found by the tests of clients.

## How it showed

A job that had received nothing made a job of a higher priority fail with `no_space`.

## Cause

The stopped job released its reservation, but its staged file kept its preallocated blocks.

## Fix

A fetch that lacks space first frees the unwritten blocks of the jobs that are not running, and tries once more.

## Other attempts and what remains

Removing only empty stagings was rejected: a job at 1% has the same effect.

## Test

`release_of_unwritten_blocks_keeps_the_written_pieces`, and the script. The macOS call was not run.

## Cost

The stopped job may lack space when it continues.
