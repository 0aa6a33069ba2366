# A rule that `config` accepted stopped the daemon

## Found

By the tests of the operator's tools, with `operator_config_check_misses_fatal_rule.py`. With a configured watch around
a stored subscription, the daemon exited at its start.

## Cause

Only the start compared configured rules with stored ones.

## Fix

The daemon starts, and the watch shows the conflict as its error.

## Test

`configured_watch_around_a_stored_subscription_fails_alone`.

## Attempts and wrong guesses

None.

## Cost

None known.
