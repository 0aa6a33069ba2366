# Idle connections ended a running playback

Found by the tests of the clients.

## How it showed

With 64 idle connections to the playback port, the player's connection closed before its body was complete.

## Cause

A connection counted as idle from the headers of its reply on, so a long body was the longest idle one.

## Fix

The body of a reply marks its connection as idle when it is dropped. An idle connection is replaced first.

## Other attempts and what remains

Never replacing a connection that sends a body was rejected: a client without a token could then occupy all 64 by not
reading.

## Test

The script, and its control.

## Cost

None.
