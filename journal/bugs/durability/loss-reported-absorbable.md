# A loss was called absorbable although no device could take the file

Found by the tests of the operator's tools.

## How it showed

A file of 10 MB had two candidates with 6 MB each, and `doctor` said that the group could absorb the loss of a holder.

## Cause

The room was summed, as if a file could be divided. Overdue holders and daemons of one machine counted too.

## Fix

Each whole file is assigned to another machine, the largest first. Only counted pins remain as holders.

## Test

`loss_is_not_absorbable_if_the_file_fits_no_single_device`.

## Cost

The greedy assignment can warn when a tight packing exists.
