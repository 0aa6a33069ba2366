# `gc` relied on a pin that had just been released

Found by `store/concurrent_gc_keeps_last_copy`, the test of [the earlier fix](concurrent-gc-deletes-last-copies.md), which had passed until then.

## How it showed

With both pins gone, two simultaneous `gc` commands lost 12 of 24 files. `8964bde` has the bug too: it lost 6 to 8 files in
5 of 10 runs. The first guess, that the daemon without a drive still confirmed its copies, was wrong.

## Cause

`gc` chose the holders by the pins in its own log, but `QueryCopies` confirms any seeded copy. The release of a pin that
moves in the background is announced 5 to 15 s later. In that time, two former holders each confirmed the cached copy that
they were deleting. In the script, such moves start when the third and fourth holders join.

## Fix

`gc` sends the new request `QueryPins`, so the holder decides whether it has a pin. The log only selects whom to ask.

## Other options

An immediate announcement would leave the race, since a log can lag for any reason. Asking earlier releases with
`QueryCopies` would leave it in mixed groups.

## Test

`store/gc_does_not_count_released_pin` runs one `gc` between a release and its announcement.

## Cost and what remains

A holder with an earlier release refuses the request, so `gc` keeps the cached copies whose pins are all on such devices.
Two devices that both run an earlier release still have the bug.
