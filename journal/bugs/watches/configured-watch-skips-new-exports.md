# An unreadable item made a watch skip new exports

## Found

By a test of an earlier suspicion, with `followup_configured_watch_skips_new_exports.py`. Exports that
were made while an old item could not be inspected were never shared.

## Cause

Each retry took a new list of existing items.

## Fix

The first listing is stored. An unreadable item in it is held once it can be read.

## Test

`new_rule_on_a_directory_inherits_its_versions_and_nothing_else`.

## Attempts and wrong guesses

None.

## Cost

None known.
