# A store directory that was created again keeps its pins

**Found by** the test of the fix for [a renamed store](store-directory-recreated.md), which had caused it.

**How it showed.** After `rm -rf STORE && mkdir STORE`, the deleted pins counted for an hour and nothing repaired them.

**Cause.** A configured store was recognized only by its own inode, so its deletion passed for an unplugged volume.

**Fix.** An unchanged parent also shows that the volume is there, unless the store is a mount point. The next presence check then withdraws the copies, and an existing directory at the path gets an empty store. A missing one is still not created.

**Test.** `configured_store_is_recreated_only_in_an_existing_directory_of_its_own_volume` and `tests/scenarios/store/recreated_directory_loses_pins.py`. The first replaces a test that demanded the bug: it now expects the refusal below another parent.

**Rejected approaches and wrong guesses.** Telling a deletion from a rename needs an open descriptor, which would block an unmount.

**Cost.** A store that is renamed for over a minute is repaired elsewhere. Directly below the root of a volume without creation times, a new directory still needs a restart.
