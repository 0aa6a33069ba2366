# Trees

A watch shared each subdirectory as one file. One new clip among 3,000 therefore gave each subscriber another whole tree, and clips that were
shared singly arrived flattened. Except where a figure is given, the options were compared by reasoning only.

## The name is the path

Every release accepts slashes in a name of up to 1,024 bytes, and flattens them on output. So the path needs no new entry, projects hide it like any name, and `8964bde` receives every clip.
A field beside the name would have made `clip.mov` ambiguous as a selector in every tree. For the same reason a last name selects nothing, and `--prefix` compares whole components.

## What is an item

| Option | Result |
|---|---|
| Every file | A render of 100,000 frames would be 100,000 entries on 2,000 devices, and could arrive in part |
| Every leaf directory | A day of 3,000 clips is a leaf |
| The frames of one pattern, without their neighbours | The right unit, but not built. Sources, fingerprints and resumed shares all describe a whole directory, and a subscriber would have to merge the frames into an existing one, which no rename does atomically |
| **A leaf directory that has mostly frames** | Chosen. Up to 100 frames elsewhere are shared singly once the sequence is finished, and more are an error that names the remedy |

Cameras write a numbered thumbnail for each clip, photographs are numbered, and stills have versions, so none of those counts as a frame here.

The division depends on the content, so a directory can become an item or cease to be one. Its files then have no record, and would be shared although they were private.
A new item therefore takes over the record that covered its files, if no ctime is later. The first draft compared mtimes, which would have silently skipped a camera clip that is moved in.

## Renames

| Option | Result |
|---|---|
| Share the items again, as a flat watch does | Renaming `day1` would send terabytes to each subscriber, and publish its private and retracted files |
| An entry that renames a share | Earlier releases would list another name, and a subscriber must not move media under an open project |
| **Hold an item that has the last name, sizes and mtimes of another record** | Chosen, if that other path no longer has them. Without that condition, `day1/clip` and `day2/clip` that are written in one kernel tick would look like a move |

Inode numbers were rejected because exFAT and many file servers do not keep them.

## Listing

A poll reads the times of each directory, and lists only those that have changed, with the flat watch's repetition for coarse and cached times.
A directory on another device, or in the mount table, is a volume. Whenever the set of volumes changes, the unrecognized items there are held. The state forgets an unmounted volume, so
exports that reach it during its absence are held too.

## Outputs

The subscription only plans a path, and the job creates its directories. Creating them with the job was rejected: one name below a read-only directory would have stopped the whole rule, and a deleted empty directory its job.
The job checks for symbolic links when it starts, each second and before it publishes. No member can create such a link in between, since a share never replaces anything; a local user can.

A directory whose name is taken becomes `NAME_directory`. A counter alone would merge it with a real `NAME_02`, and a timestamp would give each file its own directory.
`preserve_paths` is not part of a rule's ID, so a configured rule keeps what it has handled. `recursive` is, because the items differ.

## Bugs that the scenarios found

- The output of a project's file has a name that an outsider's watch cannot read. That watch took it for a renamed copy, and shared it with the group. A flat watch had the same code.
  The first fix also held any export with the size and the second of such a file; that test now applies only to times that exFAT may have rounded.
- A directory without search permission hid its subdirectories from the first listing, and their old files were shared after a `chmod`.

## Bugs that a second reading found

Each has a scenario that failed before its fix.

| Bug | Cause | Fix |
|---|---|---|
| An outsider's watch on a file server shared a project's files with the group | It looked for the mark only on the item and above it. The directories that a job creates have none, and are items of a flat watch, or of a recursive one if they have frames | It also looks inside the item |
| The same, for an output with the name and the size of a deleted file | An item with the layout of its record was never tested for being an output | Every change is tested. `touch` releases an item by making it newer than each output |
| The same, for the files of a delivered directory | A later file below its name was written into it, which erased its mark. It could also add a frame of one render to another | A delivered directory is not a parent, like the output of an unfinished job. Restoring its mtime was rejected, since the staging directory erases it for the whole fetch |
| A sequence took along a private or retracted file | `contract_1.png` counted as a frame. After a move, the records of files were compared only with the fingerprint of the whole directory | Only a sequence above 100 frames is exempt, and each file of a directory is tested for a move |
| An export on a volume that had returned was held | An unmount between the check of the volume and the listing made the watch record the bare mount point. Flat watches had this race too | A review requires the mount point that the check has found |

Two more were fixed later: [a `.DS_Store` erased the mark of a directory](bugs/watches/finder-erases-mark-of-delivered-directory.md), and [a second render extended the first](bugs/subscriptions/second-render-extends-the-first.md).

No fault appeared with names that differ in case or normalization, on ext4 and exFAT, nor with two sharers of one path, a restore of both sides,
an unmounted output volume, or a subscriber that runs `8964bde`.

## Results

[The figures](../docs/performance-log.md#a-tree) are of single runs on an overloaded host. With one share for the tree, delta transfer already saved the network. What a subscriber saves is the second tree on its drive, and the sharer its reads.
The first delivery of many small clips is far slower than that of one directory, since each clip is a share of its own: 287 s against 5 s. An earlier run had 2,756 of the 3,000 when its timeout of 280 s ended.
Two thirds of the sharer's samples were in the kernel, with path lookups and the listing of `/proc` prominent.

### The first delivery

A watch starts one share at a time, and read every descriptor in `/proc` for each: about 4,700 on that host. In a profile of a release build with 600 clips (39 s), `readlink` and
`getdents64` were a fifth of the 69 s that all processes used. A granted lease already proves that a file has no writer on this machine, so the search is now skipped for such a file.
The table that recognizes moves was also rebuilt after each share, and is now extended.

With both changes, debug builds delivered 300 clips in 12.0 s instead of 26.0 s. That is one run each on six cores of a busy host. The changes were not timed apart,
the run with 3,000 clips was not repeated, and what limits the remaining 25 clips a second is unknown. `COALESCING_DELAY` was not tested.

A release build with 3,000 existing files and no shares used 0.3% of a core without a watch, 1.0% with the default quiet period, and 1.9% with the benchmark's 1 s, which
polls twice a second (15 s each). The rest of the 5.8% is not explained.

## What remains

- A sequence beside clips or subdirectories as one share, which needs a source of selected files and a merge at the subscriber.
- macOS and network volumes grant no leases, so there a watch still searches all processes for each item, on macOS with `lsof`. One search for a batch of items would shorten a first delivery.
- `retract --prefix`, for the old paths of a renamed directory.
- A subscription does not remember the volumes that are mounted inside its directory.
- Nothing has run on a file server.
- exFAT through FUSE answers a directory name with `:` or `?` with `ENOENT`, so its job is retried instead of failing.
