# An output on exFAT was written twice

**How it showed.** The drive received 400 MB for an output of 200 MB, and no piece arrived until the first half was written.

**Cause.** exFAT has no holes. Extending the staged file to its size wrote all of it as zeros.

**Fix.** On such a volume, the file is not extended, the swarm fetches its pieces in order, and a buffer of 64 MiB holds those that would leave a gap.
A FUSE volume on a block device is probed, because its type does not tell exFAT from NTFS.

**Wrong guess.** I expected the ordered requests to suffice. With three seeders, the pieces still arrived so far out of order that the drive received 345 MB.

**Test.** `outputs/is_written_once_on_exfat` allows 1.3 times the bytes of `dd`. Only exfat-fuse has run. FAT32 is still extended, since that refuses a file of over 4 GiB at once. So is a pin, whose log follows its pieces.
