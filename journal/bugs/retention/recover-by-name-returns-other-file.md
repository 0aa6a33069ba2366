# `recover NAME` wrote an older cut

Found by the tests of durability.

## How it showed

Two retracted files had one name, and the newer one's holders were off. `recover` wrote the older one without a warning.

## Cause

The search took silence for an empty answer.

## Fix

The search records the devices without a complete answer. The list names them in a warning, and a name or prefix exits 6
with the full IDs that were found. A full ID always proceeds.

## Test

`incomplete_search_says_so_and_accepts_only_a_full_id`.

## Cost

In a large group some device is nearly always off, so `recover` takes two commands.
