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
| Three times the longest interval between a directory's new files | Added. It cannot help before the second frame |

Of 11 kinds of export during which ffmpeg was killed, all are held, and 22 finished files pass. The status of an MXF
header turned out to be useless: ffmpeg leaves it open in a finished file that it wrote to a pipe. Only the footer counts.
A daemon also shared 19 files from Pillow, tifffile, OpenEXR, libsndfile and Python's `wave`, and held each one cut to 90%.
It holds a finished WAV or Matroska file that ffmpeg wrote to a pipe, and shares a killed CAF or MPEG-TS export, which it
does not check. No file from an editing application or a camera was available.

The fingerprint that prevents a second share omits ctimes and `.DS_Store`, so that a change of
permissions or a look in Finder does not send 60 GB to every subscriber again.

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
