# A job that waits for an absent holder makes other fetches fail for lack of space

Found by the tester of the clients. **Open.**

## How it shows

The output volume has room for one of two files. A job for the first has stalled, because its only holder is off. A fetch of the second
exits 7 although the volume holds no data, and a job of the same priority fails. The error does not name the waiting job. After
`jobs pause`, or with a higher `--priority`, the second file arrives.

## Cause

A stalled job keeps its attempt, and with it its reservation and the claim on its staging. `release_idle_space` skips a claimed staging, and
the selector stops a stalled job only for one of a higher priority.

## Designs that were considered

None was built.

- Reserving only once a holder answers misses a holder that leaves at 1%, and delays exit 7 for a file that can never fit.
- On `NoSpace`, the scheduler could stop the stalled attempts on that volume. A job counts as stalled after 5 s, so a short outage would give
  the space of a nearly complete job to a later one, which may be waiting too. The displaced job fails when it starts again, although it
  completes today. It would have to stay queued, also across a restart, which needs a new field in its record. It must not displace others in
  turn, and the retry delay, of up to 64 minutes, would have to end when its holder returns. That is too large a change of the scheduler to
  make without a further round of fault tests, for a failure that is reported and loses nothing.

## Test

`jobs/xfail_waiting_job_leaves_space_for_fetch.py`, also with `--job`.
