# Compacting what removed devices leave

## Problem

After the key tree shrank the membership entries, the tenfold history still retained 79 MB against 46 MB, and a daemon needed 154 MB
after a restart. I had blamed admissions and rekeys, but they were 8 MB of the difference. The holdings of 1,000 removed devices were
8 MB, and their shares that a successor had retracted, with those retractions, about 14 MB.

Neither could be dropped. The root can void an admin's removal, which brings the holdings back, and a removal can void a sibling's
retraction, which brings the share back.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Drop on validity, and let a restored device publish again | The index would depend on when a node compacted |
| Keep such entries on disk only | Saves memory but not the bytes of a join, and puts disk reads into the state machine |
| The root key retracts the files of removed devices | Somebody other than the sharer could destroy a file |
| **The root key confirms removals and siblings' retractions** in a `Finalize` entry | Chosen. Nothing voids it, so retention stays monotonic, and a retraction still needs the sharer's signature |

`remove` signs it for the earlier removals. Only removals create this garbage, so no background task needs the root key. A sibling's next
retraction repeats the finalized ones, and supersedes them once it is finalized itself.

## Gain

Tenfold history, one build, five trials each, side by side on separate cores. Only the generator's `--offline-root-key` differs.

| | Without | With |
|---|---|---|
| Retained entries | 162,286; 79 MB | 99,431; 56 MB |
| Restart | 1.17 s | 0.83 s |
| Start with an empty database | 7.6 s | 5.2 s |
| Peak RSS after a rejoin | 179 MB | 142 MB |

## A case that I missed

A reading review found that a finalized device can be current, if a second holder of the root key voids its removal. It would then
confirm copies that it can never announce. Making it removed in the fold would void its successors' admissions whenever the `Finalize`
arrives before the `Remove`. The device instead treats itself as removed.
