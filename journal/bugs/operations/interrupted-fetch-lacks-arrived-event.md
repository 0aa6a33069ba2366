# An interrupted `fetch --mhl` had no event

Found by the tests of clients.

## How it showed

The command was ended during hashing. The output and its manifest appeared, but `events` showed nothing.

## Cause

The disconnection dropped the request before it recorded the event.

## Fix

Once the output is published, dropping the request records `arrived`.

## Test

The script, which needs a slow volume.

## Cost

None.
