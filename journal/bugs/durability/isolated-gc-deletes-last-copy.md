# `gc` on an isolated device deleted a file's last copy

Found by a test of an earlier suspicion.

## How it showed

Both holders had died and were not overdue. `gc` on a device without a connection freed the only other copy.

## Cause

An isolated device skipped the confirmation, because silence says nothing there.

## Fix

It asks like any other device, and keeps each cached copy without an output that nobody confirms.

## Other attempts and what remains

No rule can free such a copy and be safe: dead holders and a missing network look the same. A removed device still frees
its cache, because nobody would ever answer it.

## Test

The script, which fails without the fix, and its control. `gc_of_an_isolated_device_keeps_a_cached_copy`.
`offline_gc_frees_cache_unless_the_data_directory_was_restored` required the deletion. Its replacement requires that
`gc` keeps the copy, and tells the restored directory from the original by an eviction.

## Cost

Offline, `gc` frees only unfinished copies, those of retracted files and those beside an output. Eviction and a lower
`quota` still free the rest.
