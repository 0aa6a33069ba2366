# A deleted watch kept sharing

## Found

By the tests of the operator's tools, with `operator_deleted_configured_watch_keeps_sharing.py`. A watch that was both
added and configured ran on after its deletion from `config.toml`.

## Cause

The configured rule hid the stored one with the same ID.

## Fix

The start deletes a stored rule that a configured one replaces.

## Test

`configured_watch_replaces_an_added_one`.

## Attempts and wrong guesses

None.

## Cost

None known.
