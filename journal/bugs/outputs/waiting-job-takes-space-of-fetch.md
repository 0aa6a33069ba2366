# A job that waits for an absent holder makes other fetches fail for lack of space

Found by the tests of the clients.

## How it shows

The output volume has room for one of two files. A job for the first has stalled, because its only holder is off. A fetch of the second
exits 7 although the volume holds no data, and a job of the same priority fails. The error does not name the waiting job. After
`jobs pause`, or with a higher `--priority`, the second file arrives.

## Cause

A stalled job keeps its attempt, and with it its reservation and the claim on its staging. `release_idle_space` skips a claimed staging, and
the selector stops a stalled job only for one of a higher priority.

## Fix

A reservation that lacks space asks the other fetches to that volume (`transfer/space.rs`). One that stores no piece for 5 s releases its lease and its
unwritten blocks, and keeps its pieces. It then waits until a holder supplies a missing piece, and only then reserves again. This covers jobs, commands and
`--include`, and a `share` asks in the same way.

| Option | Why not |
|---|---|
| Reserve only once a holder answers | Misses a holder that leaves at 1%, and delays exit 7 for a file that can never fit |
| The scheduler stops stalled jobs | Covers no command. The displaced job needs a new stored state, must not displace others in turn, and its retry delay would have to end when its holder returns |
| The fetch itself yields, and waits for one piece | Chosen. The scheduler sees the same running job, and nothing is stored. The piece is the evidence that prevents two waiting jobs from alternating |

## Cost

A fetch that needs a waiting one's space starts 5 s later. The displaced one exits 7 if the space is gone when its holder returns; one of the two had to.
A `seed` or a replica that waits for a holder does not yield.

## Test

`tests/scenarios/jobs/waiting_job_leaves_space_for_fetch.py`, also with `--job`, and `displaced_fetches_continue.py`.
