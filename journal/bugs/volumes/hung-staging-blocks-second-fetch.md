# A fetch to a hung volume stopped other fetches of its file

Found by a search for the mistake of `bugs/volumes/hung-volume-blocks-uploads.md`.

## How it showed

While a fetch to a network volume hung, a second fetch of that file to the local disk timed out.

## Cause

All fetches of a file share one session, whose workers write each piece to every target.

## Fix

If one of several targets has completed no access for 10 s, the engine replaces the session. The other fetches continue
at once, and the stalled one when its volume answers.

## Other attempts and what remains

A timeout on each write would cost a thread switch for each piece, and fail a fetch to a drive that only spins up. A
playback that shares a session with one hung fetch still waits.

## Test

The script, and its control.

## Cost

Two uncontended locks for each piece. Pieces that only the stalled staging has are downloaded again.
