# A database that was rolled back counted towards a quorum

Found by the author of `bugs/readiness/restored-storage-device-forms-quorum.md`, by reading.

## How it showed

The only storage device got an earlier `entries.redb`, and started with a stale laptop in a partition. The laptop
fetched a retracted cut. A restore of the whole directory with `rsync -a` did the same.

## Cause

A restore was detected only by the ctime of the identity file, which both restores leave alone.

## Fix

Each commit stores its number in the database, and afterwards in the file `commit-count`. A file that is ahead of the
database shows a restore of the database. A file whose ctime is not its mtime was restored itself. In both cases the
daemon durably changes the ctime of the identity file before its first commit, so that every user of that ctime sees the
restore, also after a crash.

The file is written only after the commit is durable, so a power loss can leave it behind, torn or missing, but never
ahead. None of those counts as a restore, and the file needs no sync.

## Other attempts and what remains

A counter alone misses `rsync -a`, which restores it together with the database. Storing the time of the write in the file
was rejected: a power loss can keep a new ctime with old content, so a whole site would have counted as restored. The
mtime and the ctime are in one inode. A counter that advances once for each start misses a backup of a running daemon.

A block-level rollback restores every byte and time of the volume, so the two devices start exactly as they would have at
the time of the snapshot, when they were a quorum and right. Every device that knows better is beyond the partition. Only
giving up the quorum of storage devices would avoid this case, and a majority can be rolled back in the same way.

## Test

`readiness/rolled_back_database_is_no_quorum.py`, also with `--rsync`. `power_loss_is_no_restore_whatever_remains_of_the_file`
and `each_restore_is_detected_once_also_after_a_rebuild`. `readiness/xfail_rolled_back_snapshot_is_no_quorum.py` is expected to fail.

The tests that imitate a block-level rollback by copying the database now also delete or rewrite `commit-count`, so that
they still run a daemon that sees no restore.

## Cost

One more local record and one unsynced write of 17 bytes for each commit. A drive that loses a synced commit in a power
loss makes its device count as restored, which it then is.
