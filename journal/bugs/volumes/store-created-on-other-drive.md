# The store is created on another drive

**Found by** a test of an earlier suspicion.

**How it showed.** Another drive took the device node and mount point of the store's drive. The running daemon created a store there, and `saved` counted its copy.

**Cause.** The daemon recognized the volume by the device and inode numbers of the store's parent. Those are equal for the roots of two ext4 drives.

**Fix.** A running daemon initializes a configured store again only in the same directory, which now includes its creation time. A mount point without a creation time is never initialized again.

**Test.** `configured_store_is_recreated_only_in_an_existing_directory_of_its_own_volume`.

**Rejected approaches and wrong guesses.** `f_fsid` would not help: several file systems derive it from the device number.

**Cost.** An emptied store at the root of a FUSE or FAT volume needs a restart. [A later fix](empty-store-on-other-drive.md) covers a start.
