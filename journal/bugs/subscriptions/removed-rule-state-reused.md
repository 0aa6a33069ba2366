# A configured watch reused a removed watch's state

## Found

By the tests of jobs, subscriptions and watches, with `automation_removed_rule_state_reused.py`. After `unwatch`, a
watch on the same directory in `config.toml` shared files that existed before it began.

## Cause

The state of a removed rule was deleted only at the next start, which kept it for a rule with the same ID.

## Fix

The removal retires the state at once, under a lock that also ends the writes of the rule. This covers subscriptions
too.

## Test

`new_rule_on_a_directory_inherits_its_versions_and_nothing_else`.

## Attempts and wrong guesses

None.

## Cost

None known.
