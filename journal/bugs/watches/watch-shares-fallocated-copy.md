# A watch shared a preallocated copy at its second attempt

Found by the tests of the clients.

## How it showed

A WAV file of which 7/8 was never written was refused once, and then shared.

## Cause

Linux reports an unwritten block as data while it is cached, and the first check had read the last one.

## Fix

The check evicts the end of the file first.

## Test

The script, and its control.

## Cost

The last 4 MiB of each exported file are read from its drive again.
