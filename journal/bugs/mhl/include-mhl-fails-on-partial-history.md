# `--include '*.xml' --mhl` failed on half a history

Found by the tests of the clients.

## How it showed

The pattern matched the chain file but no manifest. The output was published, and the command exited 1.

## Cause

A selected part of a history stayed in the output, where it could not be loaded.

## Fix

With `--mhl`, the documents of a history are selected only together. The files are still verified against it.

## Test

The script, and its control.

## Cost

None.
