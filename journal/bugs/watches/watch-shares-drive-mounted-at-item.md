# A watch published a drive that was mounted at one of its items

Found by the tests of the clients.

## How it showed

A drive at an existing, empty item was shared, as was one that replaced another inside an item.

## Cause

A fingerprint listed only the paths of inner volumes, and not its root.

## Fix

It has the root too, and the creation time of each volume. An existing item with a new volume is held, and any item with
a replaced one.

## Other attempts and what remains

Two volumes without creation times cannot be told apart there.

## Test

The script, and its control.

## Cost

Cards that are mounted in turn at one item need `touch`.
