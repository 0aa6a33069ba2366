# Any local user could read a file that was being played

Found by the tests of the documented limits.

## How it showed

A process of another user read the address from the player's arguments, and downloaded the plaintext.

## Cause

The token in the address was the only credential.

## Fix

Each request must come from a socket of the daemon's user or of root. Linux lists the owner in `/proc/net/tcp`. On macOS
the daemon asks `lsof`; that code is type-checked but has never run.

## Other attempts and what remains

A private playlist file was rejected: ffplay opens none, and `--player` is documented to get the address.

## Test

`tests/scenarios/playback/other_user_cannot_use_address.py`, which needs root for a second user.

## Cost

A player that runs as another user gets 403. Each request reads the table of sockets.
