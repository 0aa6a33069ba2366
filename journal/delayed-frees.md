# Volumes that free blocks late

## Problem

The ledger's capacity is the free bytes plus the bytes of the copies, so a deletion leaves it unchanged only if the blocks become
free at once. On Btrfs each deletion lowered it, and the next measurement, 2 s later, deleted as much again. An independent check lost all
30 recoverable files for a shortage of 3 MB, where ext4 lost 2. Under a snapshot every pin left a storage device, and a fetch evicted
all cache and then failed. [space.md](space.md) had listed this as "more cache goes than necessary", and had missed that it does not stop.

## What file systems do

| File system | Behaviour | Source |
|---|---|---|
| Btrfs | After the deletion of 50 MiB, `f_bavail` was unchanged after an `fsync` of the directory and 1 s later. `syncfs` freed all of it | Measured on a loop volume |
| Btrfs | It also reports **allocations** late: 163 MiB from `fallocate` were missing from the count for 9 s | Measured, with mixed block groups |
| ZFS | Large deletions are spread over several transaction groups | Read: openzfs/openzfs pull request 61, openzfs/zfs pull request 7718 |
| APFS | Time Machine's hourly local snapshots keep deleted blocks for about 24 hours, and `df` omits that purgeable space | Read: eclecticlight.co, "The Finder confuses with wildly inaccurate figures for available space"; hometechops.com, "Mac purgeable space won't clear" |

## Options

Only the last row was built; the others were reasoned.

| Option | Verdict |
|---|---|
| `syncfs` after each deletion | Fixes Btrfs without a snapshot, and nothing else. It waits for every dirty page of the user's own export. It remains only in the retry of a blocked reservation |
| Stop all deletion once one has freed nothing | On a Mac with Time Machine nearly every eviction frees nothing for a day, so cache would never give way |
| Infer the unfreed bytes from two measurements | A program that writes steadily looks like a failed free in every second interval, so on ext4 half of its writes would go unanswered. The store instead compares the free bytes just before and after the `unlink`, and trusts ext4, XFS and tmpfs unless the file has a second link |
| Subtract every gain of capacity from the pending bytes | A temporary file that comes and goes ends some pending bytes each time, and then causes another eviction. A desktop under a snapshot would still lose all cache |
| **Count pending bytes as capacity. A gain offsets them, and ends them only once it covers half** | Chosen. The daemon deletes what it would delete on ext4 |

A fetch that fits only into the space of its evictions cannot rely on pending bytes. It evicts a quarter of its size, measures, and goes on
only if that space has become free. It waits up to 45 s, and then fails with an error that names snapshots.

## Wrong guesses

- The first test on real Btrfs evicted nothing, because its filler was not yet in the count. The same lag makes a new copy look like a gain of
  capacity, which would have ended the pending bytes after each fetch. Recent growth of the store is now deducted from a gain. The modelled volume had no such lag.
- Eviction for inodes passed the replica test and failed on tmpfs. A deleted copy is truncated, which frees its blocks, but the open handle of a transfer
  keeps its inode. With few free inodes, a deletion now waits for that handle. The same change drained the test's device, so the two causes were not separated.

## Results

With a shortage of 1.5 files below the smallest reserve and frees that are 30 s late, the modelled volume keeps 6 of 8 recoverable files, and 0 with the accounting
switched off. On real Btrfs with 80 MiB of cache and a shortage of about 10 MiB, 65 to 70 MiB remain. A fetch of 60 MiB under a snapshot costs at most 20 MiB more, and
succeeds once the snapshot is deleted.

## Served copies

A copy that peers were downloading stayed in the reserve until 5 s after its last upload, so the fault test found cache there after 6 s in 8 of 155 probes.
A shorter period would only have narrowed that, since an upload can last for minutes. The deferral exists for a crowd, whose own fetches push their copies into
the reserve. It now applies only while no other data has taken more than an eighth of the reserve since the last fetch or share.

## Limits

- Pending bytes are forgotten at a restart and after 25 hours. A permanent snapshot therefore costs the shortage once more each time.
- A temporary file of at least half of the pending bytes cannot be told from a late free, and can cause further evictions.
- Purgeable space on APFS does not count as free. Only a Foundation call reports it, which could not be compiled or tested here. Neither ZFS nor APFS was run.
- A reservation frees 4 inodes, which is too few for a fetch of a directory to the store's volume.
