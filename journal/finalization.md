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

That stopped an honest device only. The others still counted it as current, so a stolen one got links and keys again. The cause was
that the root key finalized a removal's effect, and not the removal.

| Option (only the last was built) | Verdict |
|---|---|
| A finalized device is never current | Its voided removal no longer names survivors, so its successors and shares become void |
| The same, but all its entries stay valid | It could admit a new device of its own |
| The root key signs each removal again | No new fold rule, but every list of survivors is stored twice |
| **`Finalize` also names the removal's entry**, which no removal of its author then voids | Chosen. 33 bytes for each removal, in the list that named retractions |

A `Finalize` can now change who is current. It therefore invalidates the cached key cover, is reconciled and loaded with the membership
entries, and is part of a removal proof. A removal that the root key has not finalized can still be voided. That is required: a removed
admin's later removals must be void, and the log cannot tell them from earlier ones that the root had not seen.

## The files of a removed member

Once a member has no device, nobody can retract or reshare its files. An admin needs two things: later joiners have to read some of the
files, and the others have to stop occupying pinned storage.

| Option (reasoned) | Verdict |
|---|---|
| An admin or the root key retracts, or adopts, the files | Breaks "only the sharer shares or retracts": an admin could remove any member and then destroy its saved files |
| `remove` omits chosen shares from its survivors | Only hides them. A voided share stays pinned, because a holder cannot tell it from a saved share that the removal missed |
| A holder discards such a pin on its owner's command | A pin ends only against receipts, and the other holders would repair it |
| Any member with the key grants it | A later joiner would get a key that the sharer never gave. Fetching and sharing again gives the same access, under the name of who did it |
| A removed device delivers its own retractions as a guest | The fold accepts them, but a dismissed editor could then destroy all their files |
| `remove` refuses while the member has live files | A removal after a theft must not wait |
| **Keep an archive device of the member, and remove only the editor's devices** | Chosen. It needs no new authority: the sharer's own device admits it |

No new mechanism was needed. The admins' guide has the procedure, an end-to-end test runs it, and the confirmation of `remove` states the
consequence. For a member that is already removed, the storage cannot be freed without breaking one of the promises above. [`adopt` and `discard`](leavers.md) later replaced this procedure.
