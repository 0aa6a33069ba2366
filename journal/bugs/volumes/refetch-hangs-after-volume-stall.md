# A fetch waited although its own earlier output had returned

Found by a test that tried to break an earlier fix.

## How it showed

The only reachable copy was an output on a volume that stalled for 14 s. The fetch waited for a seeder until its
timeout. `62e5c46` completed it.

## Cause

The new timeout of reads closes a stalled output, and a fetch opened this device's copies only at its start.

## Fix

A fetch or a reader that has had no piece for 5 s opens them again, and takes each complete one.

## Other attempts and what remains

Reacting to the output's change of state was rejected: a stall that ends between two checks causes none.

## Test

The script, and its control.

## Cost

One lookup in the store every 5 s for each waiting file.
