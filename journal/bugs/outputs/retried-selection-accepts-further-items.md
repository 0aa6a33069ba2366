# A retried job accepted a directory with further items as its output

Suspected by a reader of the code.

## How it showed

By reading: if a job with `--include` is interrupted and a larger selection appears at its path, the retry completes.

## Cause

The comparison with an existing output checked only that each selected item is there.

## Fix

It also requires that no other item is there, apart from system items.

## Test

`directory_with_a_further_item_is_not_the_selection`. It has not been run without the fix.

## Cost

A job that crashed just after its publication exits 4 if the user has added a file since.
