# A watch and a subscription looped on a clip from the future

Found by the tests of the clients.

## How it showed

A card with a clip whose mtime was ahead was shared and fetched into one directory without end.

## Cause

The watch compared the share's time with the latest mtime in the output, but a subscription sets only that of its root.

## Fix

It compares only the root's.

## Test

The script, and its control.

## Cost

An edit inside a subscription's output that adds no item to its root needs `touch` to be shared.
