# A restore revived a removed watch

## Found

By the tests of the operator's tools, with `operator_restore_revives_removed_watch.py`. After a backup, `unwatch` and a
restore, the private files that the directory had received since were shared.

## Cause

The device had shared nothing since the backup, so the log did not show the restore.

## Fix

The state has the ctime of an empty file, which `unwatch` deletes and no restore can reproduce. If it differs, every
unrecognized item is held. The rule itself still returned, and shared what arrived after the restore, until
[a later fix](revived-watch-shares-later-arrivals.md).
Pausing every watch after a restore would stop the ones that are wanted. A snapshot of a whole volume keeps ctimes, and a state of an earlier release has no
marker.

## Test

`watch_that_a_restore_revives_without_tombstones_holds_what_its_directory_has_received`. It deletes both markers of the
removal, so only the detection of the restore can hold the item. It fails in a build without that detection.

## Attempts and wrong guesses

I had assumed that share numbers show every restore that matters.

## Cost

Exports that wait at a restore, a move or a `chown -R` of the data directory need `touch`.
