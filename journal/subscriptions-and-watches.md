# Subscriptions, watches and the audit record

The constraint was that none of them costs an idle node CPU, slows a start on a large index or adds work to a crowd.
Except where a figure is marked as measured, the options were compared by reasoning only.

## Learning of a new share

| Option | Result |
|---|---|
| Scan the index after each change notification | Rejected. Each of a crowd's 800 holdings entries would start a scan of 50,000 files on every subscriber |
| Pass each `LogChange` along with the notification, except holdings and device information | Chosen. An offer costs each subscription one lookup. The audit record uses the same feed |

A subscription still scans once after the first catch-up, after a removal, and when it falls 1,024 events behind. That
covers entries that were stored just before a crash, so the feed itself need not be durable. The scan takes the replica
lock for 256 files at a time; it used to hold it for all 50,000.

## What counts as new

Comparing the share's timestamp with the subscription's needs no state, but a sharer with a slow clock would be missed
silently, and a deleted output would come back. Asking the job queue fails because it keeps only 200 finished jobs. So each
rule keeps the set of handled file IDs, which starts with the matching files that are listed at its creation. The job is
written before the ID is appended; after a crash between the two, the existing job prevents a second one.

The first set must come from an index that is `ready`. On a new, isolated device it would be empty, and the whole library
would then count as new.

## Knowing that an export is finished

| Option | Result |
|---|---|
| File system events (`notify`) | Not built. Network volumes miss events, so it would need polling as well |
| A quiet period alone | Shares a stalled render |
| A search for writers (`/proc` on Linux, `lsof` on macOS) | Kept, but blind to other users' processes, such as Samba. The macOS path has not been run |
| A read lease on Linux | Added. It sees every local writer, but needs the file's owner, so it cannot replace the search. Its signal had to change from SIGIO, which would kill the daemon. macOS reserves leases for Apple's processes |
| The structure of QuickTime and MP4 files | Added. It also covers writers on other machines, and crashed ones. Tried with ffmpeg: a stopped export was shared only after it finished, a killed one never |
| The structure of more formats, and gaps in frame numbers | Added. A valid file may lack its trailer, which first kept MXF out. Holding such a file with a visible reason costs one command, whereas sharing half a cut misleads a crowd |
| `libproc` instead of `lsof` on macOS | Not built. `lsof` reports what `libproc` does, and without a Mac the unsafe code could not be run |
| Three times the longest interval between a directory's new files | Added. It cannot help before the second frame: a render with a frame every 42 s was delivered with one frame |
| The same from the frames' mtimes, and their median interval up to 2 hours | Added. Observed intervals were lost at a restart, and ignored above 10 minutes. The median keeps one frame that is repaired an hour later from delaying the share by three |
| Ten minutes for every sequence | Rejected. It delays every finished render |
| 20 quiet periods, at most 10 minutes, divided by the frame count | Added. It also covers a farm whose first frames arrive together, and costs nothing from 20 frames on. A fresh directory with one numbered still waits 10 minutes, with a visible reason |

Of 11 kinds of export during which ffmpeg was killed, all are held, and 22 finished files pass. The status of an MXF
header turned out to be useless: ffmpeg leaves it open in a finished file that it wrote to a pipe. Only the footer counts.
A daemon also shared 19 files from Pillow, tifffile, OpenEXR, libsndfile and Python's `wave`, and held each one cut to 90%.
It holds a finished WAV or Matroska file that ffmpeg wrote to a pipe, and shares a killed CAF or MPEG-TS export, which it
does not check. No file from an editing application or a camera was available.

The fingerprint that prevents a second share omits ctimes and system files, so that a change of
permissions or a look in Finder does not send 60 GB to every subscriber again.

## System files

Release 0.1.0 ignored only `.DS_Store`. A `Thumbs.db` published an old directory, and a NAS's `#recycle` was shared.

| Option | Result |
|---|---|
| Leave every hidden or system file out of shares | Rejected. `._NAME` holds a resource fork, and project bundles have hidden files |
| Skip recycle bins only in watches | Rejected. `share` of a volume's root leaks the same files |
| Two lists: items that no scan enters, and metadata that is shared but triggers nothing | Chosen. `Recycled` and `Recycler` of old Windows versions are not listed, since either could be a title |

The new fingerprint differs for each directory with a system file, so an upgrade alone would have published those. The
old one is therefore computed once per item. It cannot be reproduced if a system file changed while the daemon was down;
the item then counts as handled if none of the user's files changed after the state was last written.

## Output names

| Option | Result |
|---|---|
| The file ID as a suffix, and the time of the fetch | Release 0.1.0. Five versions had dates in the order 4, 1, 2, 5, 3 |
| Rename the old output, so that the plain name is the latest | Rejected. An open project would silently get other media |
| A counter | Rejected. It shows the order of arrival, which differs after a partition or a `reshare`, and between machines |
| The time of the share, as suffix and as mtime | Chosen. It relies on the sharers' clocks |

## Members, tags and volumes

A rule's ID still covers the typed name, so that stored and configured rules keep their state; the member ID is in the
state. For a rule of 0.1.0 whose name has had two owners, the handled files do not tell which was meant: that release
fetched from both. Such a rule stops with an error instead of guessing.

Refusing `cuts, dailies` would have kept a daemon with such a `config.toml` from starting, so lists work. A stored rule
with a list would then have fetched every existing cut; the migration marks the files that match only now as handled.

| Recognizing an unmounted volume by | Result |
|---|---|
| Its device number or file system ID | Rejected. Both can change at each mount of a network or USB volume |
| A marker file | Rejected. A watched volume may be read-only, and users empty their directories |
| The remembered mount point, `/etc/fstab`, and `/Volumes` on macOS | Chosen. The last two cover a volume that the rule has never seen. Only the first has a test |

## A share that was premature after all

A renderer whose next frame is later than both limits cannot be told from a finished one.

| Option | Result |
|---|---|
| Keep both shares | The first design. The name is then ambiguous, and the partial share looks like a version |
| Retract whenever the source changes | Loses yesterday's finished cut when today's is exported over it |
| Retract as soon as the source has only grown | Discards saved data while its only other copy is the source |
| Retract once a `saved` later share contains every byte of it | Chosen. The premature share stays listed until then |

The comparison reads the two stored copies and not the source, which the user may delete after `saved`. It stops at the
first difference, so a new export usually costs one piece of each.

## Jobs that fail or stall

A subscription records a file as handled when its job exists, so a job that failed on an unmounted volume lost the cut.
Recreating the job from the subscription would undo a user's cancellation. Instead the job stays queued and backs off, from
the duration of its attempt, so that a failure after 60 GB is not repeated every minute. Jobs of `fetch --no-wait` still
fail, because a script may rely on that state being final.

Retrying every error of kind `other` also repeated a digest mismatch for good. An error is now transient only where it is
constructed as such: from an I/O error, a lack of space, a damaged copy or the replica's state.

A crash between the publication of an output and its record, followed by a move of that output, makes the job write it
again. A record of intent before the publication does not help: an absent output then means either "moved" or "never
published", and a second copy is the smaller harm.

64 jobs without a live seeder filled every slot for good. Stopping a job as soon as it stalls would notice a returning
seeder late and repeat its decryption. Stalled jobs now rotate only when there are more than 64, and stay marked as stalled
across attempts, since otherwise each restart of a high-priority one would preempt a working transfer.

`--mhl` in a job is a second step, recorded after the publication: the manifest changes a directory, whose digest could
then not be checked after a crash. The first version took any stored job with a digest for one that awaits its manifest;
an existing crash test caught that.

## Audit record

Deriving it from the log on request fails, because a retraction compacts the share, and fetches never enter the log.
Writing it in the database transaction of each entry would be exact, but would enlarge the commit that receipts wait for.
It is a separate file, synced 250 ms after an event. A crash can therefore lose the last events, or repeat one whose entry
is received again.
