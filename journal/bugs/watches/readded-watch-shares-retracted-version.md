# A watch that was added again forgot the retracted versions

Suspected by a reader of the code.

## How it showed

By reading: after `unwatch` and `watch`, a rollback of an item to a retracted cut, or `--include-existing` on a
directory that still has one, shares it again.

## Cause

A new watch inherited only the version stacks of the removed ones.

## Fix

It also inherits the earlier versions and the last share of each item, from every removed watch of its directory. With
`--include-existing`, it omits the states that were never shared.

## Test

`watch_that_is_added_again_holds_the_versions_that_were_retracted`. It has not been run without the fix.

## Cost

To share a retracted cut again by `--include-existing`, it needs `touch`.
