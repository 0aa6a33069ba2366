# A playback hung after a fetch of its file was cancelled

Found by one failure of `playback_outlasts_a_cancelled_fetch_and_a_restart_of_the_seeder` on a busy machine.

## How it showed

The player got no further byte for 90 s.

## Cause

A piece was written to the staging of the fetch, the fetch ended, and only then did the engine learn of the write. The
swarm counted the piece as stored, although no copy had it, so the reader waited forever.

## Fix

While a file has readers, a received piece that no copy has any more is requested again.

## Other attempts and what remains

I first suspected the new move of readers between sessions, but the script fails without that too. Its first version
passed without the fix, presumably because the running seeder sent the piece again during the delayed write. That the
test failed for this cause is inferred from its steps.

## Test

The script, which fails without the fix.

## Cost

None.
