# A rollback shares the last export twice (open)

## Found

By a tester who stopped a daemon cleanly and ran `8964bde` five times during 90 exports, on an overloaded host. Three exports were listed twice, with no version link.
Without rollbacks, 11 kills and 3 full disks during 260 exports gave no duplicate and no loss.

## Cause

By reading the code: a share stays in `sealing_intents` until the watch records its outcome, which can wait for the inspection of the next item.
`8964bde` ignores that field, and `known_numbers` already accounts for the share.

## Fix

None. It is in the known issues.

## Test

None, since the window is short on an idle host.

## Attempts and wrong guesses

Not built: the stop could move one share into `intent`, which that release reads, but there are up to four. Without their numbers in `known_numbers`,
it might hold an export whose sealing the stop has interrupted, which is worse than a duplicate.

## Cost

None.
