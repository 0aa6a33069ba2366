# A watch published another member's retracted cut

Found by the tests of the clients.

## How it showed

Another machine's subscription had written the cut into the watched directory, and its sharer retracted it within the
quiet period.

## Cause

The watch recognized an output only by its listed share.

## Fix

A subscription adds 317 µs to the mtime of each output. The watch holds an item with that fraction if no listed share
has its time and size.

## Other attempts and what remains

An extended attribute would be lost on more volumes, and would travel with a later share. Outputs of earlier releases,
and those on exFAT or HFS+, have no mark.

## Test

The script, and its control. `jobs/tests.rs` expects the new time.

## Cost

None.
