# A start creates an empty store on another drive

**Found by** reading the code. The fix for [the running daemon](store-created-on-other-drive.md) had left it open.

**How it showed.** With another drive at the store's mount point, the daemon started and created a store there. Its new pins would leave with that drive.

**Cause.** The record `store-volume` had only the mount point.

**Fix.** It also has the volume's ID and creation time. A directory without a store is refused unless they match, or the data directory was restored since.

**Test.** `tests/scenarios/store/is_not_created_on_other_drive.py`. `store_that_is_an_unplugged_mount_point_is_not_taken_for_an_empty_store` demanded the bug, and now deletes the record first.

**Rejected approaches and wrong guesses.** Nothing on a drive tells a replacement from a stranger, so the operator has to.

**Cost.** After replacing a dead drive, or emptying a store on a volume without an ID (exFAT on Linux), the operator deletes `store-volume`. A restored data directory accepts any drive once.
