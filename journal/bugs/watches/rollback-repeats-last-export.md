# A rollback shares the last export twice

## Found

By a test that stopped a daemon cleanly and ran `8964bde` five times during 90 exports, on an overloaded host. Three exports were listed twice, with no version link.
Without rollbacks, 11 kills and 3 full disks during 260 exports gave no duplicate and no loss.

## Cause

A share stays in `sealing_intents` until the watch records its outcome, which waits for the hash of a directory or the inspection of the next item.
`8964bde` ignores that field, and `known_numbers` already accounts for the share.

## Fix

The stop, which rewrites each state anyway, records every share that the log has as sealed. An own entry enters the log only when it is durable.
One remaining share moves to `intent`, which `8964bde` reads, because the daemon's last write can have stored its entry. A directory that is recorded in this way has no digest.

## Test

`tests/scenarios/upgrades/rollback_repeats_no_export_of_watch.py` stops the daemon while it hashes a directory of 100 MB. It listed one export twice before the fix.

## Attempts and wrong guesses

The window was thought too short for a test. Recording every unfinished share as pending, without the log, was rejected by reading `8964bde`:
it takes an abandoned share for a finished one, and would never share that export.
