# The replacement of a session ended its playback

Found by a test that tried to break an earlier fix.

## How it showed

With two fetches of a file, a stall of one volume truncated the file's playback.

## Cause

Only fetches move to the new session.

## Fix

A session with a reader is not replaced.

## Test

The script, and its control.

## Cost

While a file is played, a stalled fetch still delayed its other fetches, until [readers could move too](paused-player-blocks-fetch-during-volume-stall.md).
