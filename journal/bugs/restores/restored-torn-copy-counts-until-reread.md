# A restored, torn copy counts until it is reread

**Found by** reading the code. The fix for [a live backup](live-backup-announces-torn-copy.md) had left it open.

**How it showed.** It was not seen on a daemon. In a large store, a torn pin stayed announced for the hours until its reread, so nobody repaired the file.

**Cause.** The announcement depended only on the commit marker.

**Fix.** A pin is announced only after its reread if neither its ctime nor its mtime is the recorded ctime. A backup that began after the last write restores that mtime, so it costs nothing. These copies are read first, from the start on.

**Test.** `copy_may_be_torn_unless_its_times_show_that_it_is_the_verified_one` and `pin_that_may_be_torn_is_announced_only_after_its_reread`.

**Rejected approaches and wrong guesses.** Withholding every copy with a new ctime would make the group repair each moved store. Accepting an mtime that matches only in its seconds would pass a copy that was committed within that second.

**Cost.** If a store is copied without its exact mtimes, or for the second time, the other holders place further pins until each copy has been read.
