# Small files filled a volume

Found by the tests of fetches and outputs.

## How it showed

1,000 files of 2 kB filled an exFAT volume with 128 KiB clusters before the fetch exited 7.

## Cause

The reservation covers the packed stream, and precedes the listing.

## Fix

When the listing is complete, its files are rounded to the measured block size. A tree that does not fit exits 7 before
any entry is created.

## Other attempts and what remains

The rounding is not reserved in the ledger, so it evicts no cache beforehand, and two concurrent fetches do not count
each other's rounding.

## Test

`tree_whose_blocks_do_not_fit_creates_no_entry`. The script passed.

## Cost

One probe file for each directory.
