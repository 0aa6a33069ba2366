# A watch that a restore had revived shared what arrived afterwards

Found by the author of the fix in `bugs/watches/restore-revives-removed-watch.md`.

## How it showed

After a backup, `unwatch` and a restore, a private file that was saved into the directory was shared.

## Cause

Only the data directory recorded the removal, and the restore undid that.

## Fix

The removal of a watch, by command or from `config.toml`, creates an empty file beside the data directory and one in the
watched directory. A watch that finds either shares nothing and shows an error. Adding the watch deletes both.

## Other attempts and what remains

Pausing every watch after a restore would stop those that are still in use. An entry in the log would not help a device
without peers. The watch still returns if both files are missing, as after a restore of the whole disk that has the data
directory and the watched directory: nothing on the machine is then newer than the backup.
`restores/removed_watch_stays_removed_after_disk_restore.py` showed that.

A later attempt stopped a watch if its marker showed a restore and its directory had been replaced too. The script then
passed. The same script without `unwatch`, which is an ordinary restore of a disk, no longer shared a new export, so the
attempt was dropped: it breaks O8 (a restored backup needs no step) for every watch that is still in use.

No rule on the device can pass both. The two runs restore the same backup, so they start from the same bytes, and a
device without peers has no other input. [An entry in the log](disk-restore-revives-removed-watch.md) has since closed that case, at the cost of O8 for such a device.

## Test

The script, which fails without the fix.
`watch_that_a_restore_revives_waits_and_then_holds_what_its_directory_has_received` keeps only one of the two files at a
time. It replaces a test that expected the revived watch to go on sharing.

## Cost

Two hidden files for each removed watch, and two `lstat` calls for each poll.
