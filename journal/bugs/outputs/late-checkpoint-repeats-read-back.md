# A late checkpoint repeated the read-back

Found by the tests of the read-back.

## How it showed

A daemon that was not root read 4 of 16 files of 100 MB twice from ext4 or XFS, and 3 of 5 when it was also a replica. As root, it read each once.
The second read ran in the publication, which shows no progress and cannot be cancelled.

## Cause

The checkpoint for the last pieces can start after the final pass. Its sync opened the read-only file for writing, which takes two changes
of the mode. The publication then saw a new ctime.

## Fix

After the sync of a final pass, a sync does nothing until the next write. Afterwards, 21 of 21 files were read once.

A read-only descriptor for the sync was rejected, because a network volume may flush nothing through it. Skipping every sync without
a new write was tried, but changes more than this case.

## Test

`checkpoint_after_the_final_pass_causes_no_second_read` fails without the fix.
