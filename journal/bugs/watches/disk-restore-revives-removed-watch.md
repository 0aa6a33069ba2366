# A restore of the whole disk revived a removed watch

## How it showed

After a backup, `unwatch` and a restore of both the data directory and the watched directory, the watch shared the next file that arrived.

## Cause

Only [two files on that disk](revived-watch-shares-later-arrivals.md) recorded the removal. The watch detected the restore, but continued,
because promise O8 said that a restored backup needs no step.

## Fix

A leak outranks O8. A restored watch is paused until there is evidence that it is in use. `unwatch` publishes an `Unwatch` entry, so its absence
after a catch-up is such evidence, if the group had another device from the backup until now. Otherwise the user runs `watches resume`. Each poll also looks for
the entry, which covers a block-level rollback.

| Option | Result |
|---|---|
| Pause after every restore, without the log | Closes the case under "What remains" too. But every move, `chown -R` or backup that resets access times stops an export station, and a block-level rollback stays undetected |
| A generation for the device in its `Machine` register | No new kind of entry, but one removal pauses all watches. Two timelines can also reach the same number |
| A `Retract` of an unused share number | Every release compacts it. But other watches take an unknown number for a lost share, and hold their items |
| A random token in the watch's state | A reset of the state, or a rewrite by `8964bde`, loses it, and an older backup then has a token that is never ended |
| A token from the rule ID and the number of earlier removals | Chosen. The device finds the entry by signing it again, so the fold needs no table |

## Wrong guess

My first rule accepted any catch-up with another device. A founder who was alone at the restore could then invite a member, whose empty log would have
vouched for the watch. The state therefore has a generation only while the group has another device.

## What remains

A removal that has reached no other device before the disk is restored leaves no trace, and the group then vouches for the watch. `unwatch` says
when that is so. The same holds for a removal under an earlier release after a rollback.

## Cost

163 bytes for each removal, which are never compacted. Earlier releases relay the entry, and warn that they need an upgrade.

## Tests

`tests/scenarios/restores/removed_watch_stays_removed_after_disk_restore.py`, `group_shows_which_of_the_restored_watches_were_removed`, and
`tests/scenarios/upgrades/earlier_release_keeps_removal_of_watch.py`.

Three tests assert something else than before, because the promise has changed:

| Test | Before | Now |
|---|---|---|
| `watch_that_a_restore_revives_waits_and_then_holds_what_its_directory_has_received` | Deleting the second marker file continued the watch | `watches resume` does. A restore that is still running also deletes such files |
| `watch_that_a_restore_revives_without_tombstones_holds_what_its_directory_has_received` | The only device's watch continued by itself | It is paused, also after a join and a restart, until it is added again |
| `released_rules_keep_their_ids_and_repeat_nothing` | The extracted watch of `8964bde` continued by itself | It is paused, since an extracted archive is a restore. The other assertions follow its resumption |

`watches/touch_releases_held_directory.py` restores a watch in its set-up. It got a second device for that, and asserts the same.
