# `gc` on a removed device deleted the last copy of a live file

Found by the tests of the operator's tools.

## How it showed

A device was drained and removed, and both new holders were lost. `gc` on the removed device, offline, freed the cached
copy that the rescue would have uploaded.

## Cause

A removed device cannot ask holders for confirmations, so `gc` skipped that check and kept nothing.

## Fix

`gc` asks the rescue uploader for a new round of offers, and frees a complete cached copy only once two receivers have
declined it. Declines from before the command do not count, because the holders may have died since.

## Other attempts and what remains

Two options were not built. Keeping every copy would leave `gc` useless on a removed device. Offers by `gc` itself would
abort a running upload, because a receiver serves one connection for each uploader.

A receiver also declines a file that the group would not take, such as a voided share of the uploader's member. `gc` still
frees a cached copy of it.

## Test

The script, which fails without the fix, and its control. `gc_of_a_removed_device_frees_a_cached_copy_only_if_the_group_declines_it`.

## Cost

On a removed device, `gc` waits up to 15 s. It keeps the copies that were not declined by then: all of them offline or
with fewer than two receivers, and, by the rate of offers, those beyond about the first 1,500.
