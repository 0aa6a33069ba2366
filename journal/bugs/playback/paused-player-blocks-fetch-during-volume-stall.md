# A paused player let a stalled fetch block another one

Found by a test that tried to break an earlier fix.

## How it showed

While one fetch of a file wrote to a stalled volume, a second one to the local disk did not finish.

## Cause

A session with a reader was not replaced, because a reader could not change its session.

## Fix

A reader registers with the new session, and repeats the rest of its request. It also leaves a read that hangs on the
stalled volume. A session is therefore also replaced if one stalled fetch blocks only a reader.

## Other attempts and what remains

The first fix of the stall ended the playback, and the second kept the session.

## Test

The script, which fails without the fix. It now also requires that the player gets the rest of the file.

## Cost

The pieces that were in memory only for readers are downloaded again.
