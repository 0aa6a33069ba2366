# Cache does not yield to another Btrfs subvolume

**Found by** a test of an earlier release.

**How it showed.** A fetch to another subvolume of the store's file system exited 7, although it fitted after eviction.

**Cause.** Each subvolume has its own device number, so it passed for another volume.

**Fix.** Two directories are on one volume if their mounts have one superblock.

**Test.** `tests/scenarios/store/eviction_frees_space_for_other_btrfs_subvolume.py`.

**Cost.** APFS volumes of one container and ZFS datasets of one pool still count as separate volumes.
