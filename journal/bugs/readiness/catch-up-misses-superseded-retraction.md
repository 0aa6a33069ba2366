# A catch-up missed a retraction that was superseded meanwhile

Found by the tests of the core.

## How it showed

A returning laptop became `ready` and fetched a cut that had long been retracted, while the sharer retracted other
files.

## Cause

Each retraction supersedes the sharer's previous one. The peer listed one, compacted it, and omitted it from its reply.
The successor was in a range that the session had already listed, so the session ended with neither.

## Fix

A session with an omitted entry does not count as a reconciliation. The device probes that peer again.

## Other attempts and what remains

By reading, an entry that is superseded between two listings of one session can still be missed, without an omission.
That was not reproduced.

## Test

`session_that_missed_a_listed_entry_does_not_end_the_catch_up`.

## Cost

A catch-up takes further sessions for as long as an entry is superseded within each round trip.
