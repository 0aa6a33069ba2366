# Subscriptions, watches and the audit record

The constraint was that none of them costs an idle node CPU, slows a start on a large index or adds work to a crowd.
Except where a figure is marked as measured, the options were compared by reasoning only.

## Learning of a new share

| Option | Result |
|---|---|
| Scan the index after each change notification | Rejected. Each of a crowd's 800 holdings entries would start a scan of 50,000 files on every subscriber |
| Pass each `LogChange` along with the notification, except holdings and device information | Chosen. An offer costs each subscription one lookup. The audit record uses the same feed |

A subscription still scans once after the first catch-up, after a removal, and when it falls 1,024 events behind. That
covers entries that were stored just before a crash, so the feed itself need not be durable.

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
| Polling, a quiet period and a search for writers (`/proc` on Linux, `lsof` on macOS) | Chosen. The macOS path has not been run |

A writer on another machine, or a renderer between two frames, that pauses for longer than the quiet period cannot be told
from a finished one. The fingerprint that prevents a second share omits ctimes and `.DS_Store`, so that a change of
permissions or a look in Finder does not send 60 GB to every subscriber again.

## Audit record

Deriving it from the log on request fails, because a retraction compacts the share, and fetches never enter the log.
Writing it in the database transaction of each entry would be exact, but would enlarge the commit that receipts wait for.
It is a separate file, synced 250 ms after an event. A crash can therefore lose the last events, or repeat one whose entry
is received again.
