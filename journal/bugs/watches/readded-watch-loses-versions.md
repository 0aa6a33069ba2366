# A watch that was added again lost its versions

## Found

By the tests of faults that users of similar tools have reported, with `reports_readded_watch_loses_versions.py`. After
`unwatch` and `watch`, the next export started a new stack, so `--latest` delivered the earlier cut.

## Cause

The first version of each item was part of the state of one rule.

## Fix

A new watch inherits them from the other watches on its directory, of which the last 64 removed ones are kept.

## Test

`new_rule_on_a_directory_inherits_its_versions_and_nothing_else`.

## Attempts and wrong guesses

I rejected a search of the index by name: it would link the `cut.mov` of two different directories.

## Cost

Up to 64 files `watches/ID.removed`.
