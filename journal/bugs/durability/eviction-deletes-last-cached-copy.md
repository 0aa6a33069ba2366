# Eviction deletes the last cached copy of dead holders

Found by reading, during the fix of `bugs/durability/gc-deletes-last-cached-copy.md`.

## How it showed

Both holders of a file died. Before they were overdue, another program wrote into the reserve of the only device with a
cached copy, and eviction deleted it.

## Cause

Until a holder is overdue, its pin counts, so the copy is ordinary cache.

## Fix

Not fixed. To the caching device, two dead holders look exactly like two that sleep, or like its own lack of a network.

## Other attempts and what remains

Keeping every unconfirmed copy would let the volume of an offline laptop fill, and fail its user's fetches for space
that cache holds, which breaks I14. Pinning the copy elsewhere first needs a transfer of hours, and would copy every
cached file each night (I12). Such a copy is already evicted after all other cache. For the same reason, an offline
device can evict a copy that has become a pin since a snapshot to which its volume was rolled back.

No rule can keep both promises. Until a holder returns or is overdue, every device receives the same messages whether the two
holders are dead or asleep. If they sleep, I14 requires the eviction before the user's program fills the reserve, and if they are
dead, S10 forbids it. An upload before the eviction does not fit into that time, and in the script no device accepts one.

## Test

The script `tests/scenarios/store/xfail_eviction_keeps_last_cached_copy.py`, which is expected to fail.
