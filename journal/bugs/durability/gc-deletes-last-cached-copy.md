# `gc` and eviction deleted the last copy before its dead holders were overdue

Found by a reading of `standby.rs`.

## How it showed

Both holders of a file died. For up to 72 hours their pins counted, so `gc` deleted a cached copy that a repair would
have used.

## Cause

A cached copy was protected only while no pin counted.

## Fix

`gc` pings the holders of each cached file until one answers, and otherwise keeps the copy and says so. Eviction cannot
wait for pings. It takes a copy whose holders have all been silent for 2 hours after all other cache, except what `seed`
keeps.

## Other attempts and what remains

Eviction still deletes such a copy if nothing else is left: holders sleep every night, and a volume must not fill (I14).
`gc` on an isolated device frees the cache as before, since silence says nothing there. It also still forgets outputs,
which destroys no content.

## Test

`gc_keeps_a_cached_copy_while_no_pinned_holder_answers` and
`cache_whose_holders_are_silent_is_evicted_after_other_cache`. No test covers the minutely review that feeds the second.

## Cost

`gc` frees less while all holders of a file sleep, and waits one handshake timeout for them.
