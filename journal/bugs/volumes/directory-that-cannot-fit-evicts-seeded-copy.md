# A directory that could not fit evicted a copy kept with `seed`

## How it showed

3,500 files of 5,000 bytes have 16.7 MiB of content, and need 27.3 MiB of blocks. On a volume of 24 MiB, their fetch evicted a seeded copy and then exited 7.

## Cause

The reservation covered the packed stream. The blocks were checked only when the listing arrived, after the eviction.

## Fix

The fetch reads the listing first, and reserves the whole blocks, if the directory could fail that check: if its stream and one block for each possible
item, 2 GB at most with blocks of 4 KiB, do not fit without an eviction. A stream that cannot fit at all still exits 7 without a holder.

| Option | Why not |
|---|---|
| Always read the listing first | Every machine of a crowd would ask for the first piece before it takes any other |
| Read it whenever the reservation evicts | That is every fetch of a machine whose cache has reached the reserve, although the reserve then has room for any rounding |
| Keep the lease of the whole blocks | The store already subtracts a staged directory's rounding from the free space, so it would count twice and evict twice |

## What remains

`recover` of a directory has no reader for the listing, and still evicts before the check of its blocks.

## Test

`tests/scenarios/volumes/directory_that_cannot_fit_evicts_nothing.py`, also for `--include`.
