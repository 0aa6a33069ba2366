# What a removal does to the entries that it does not name

## Problem

In 0.1.0 a `Remove` lists the entries of its target that the admin has seen, and voids all others. The log has no clock, so
it cannot tell an honest entry from across a partition from one that a thief signs afterwards, and it treated both as the
thief's. Directed tests on real daemons showed the cost:

- A saved share was hidden and not repaired, and one further crash lost it.
- Admin A removed B. The root key, not having seen that, removed A. B was a member again and read later files.
- A retraction from a second device was undone for good.

I13 asks for both sides: what was accepted stays, and what a removed device signs later gains no access, destroys nothing,
and is undone by one command.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Refuse `remove` until the admin has everything | A partition looks healthy, and a theft cannot wait |
| Cut off by time or counter | A thief backdates |
| An admin's device names the missed entries by itself when they arrive | It would make the thief's entries permanent too |
| Devices of other members attest what they accepted before they saw the removal | See below |
| **Each unnamed entry keeps only its safe, reversible effect, until an admin decides** | Chosen |

An informed device has no link to a removed one. A late entry therefore enters the log only through a device that lags or
colludes, and exactly those devices would attest it. So an attestation proves little more than the entry's presence. It would
name the relaying device, but since attestations have to outlive their authors, two removed members could still attest for each
other. Its costs are real: up to 2,000 entries for each race, and a window between a removal and its attestations in which a
sharer sees B as a member again and wraps a key for it.

## The rule

Each entry is **valid**, **unconfirmed** or **void**. What 0.1.0 called valid still is. An unnamed entry of a removed device is now
unconfirmed, as is each entry of a device whose admission is unconfirmed.

| Unconfirmed entry | Effect |
|---|---|
| `Share`, `Grant` | The file is live. It never conflicts with, or renames, a valid `Share` |
| `Remove` | The target is suspended: no links, no keys. Its entries stay valid only if every such removal names them, so a further one can only take access away |
| `Retract` | The file is withdrawn: hidden, but its pins stay and are repaired |
| `Admit`, `ConfirmRetractions`, `Reject` | None |

`confirm` names entries in a further `Remove`. `Reject` makes every unconfirmed entry of a removed device void, later ones too except removals.
Only the root key admits and removes admins, so the rule has no cycle: the root key's removals decide which entries of admins
are valid, and those decide the rest.

### Retractions by the sharing device

These compact the `Share` on arrival, and a lagging device cannot know that it should not. Waiting for a confirmation before
compacting would need a signer that no theft can void, which is the offline root key. So compaction stays, and the undo adds
an entry: a holder has the `Share` in its local record during the grace period, and republishes it inside a `Preserve` once
it sees that the retraction is not valid. For a file that its own device has retracted, the fold reads only preserved entries,
so the result is the same with and without compaction (I2).

A survivor list cannot name such a retraction, because a thief's superset replaces it. Each removal is therefore accompanied by a
`ConfirmRetractions` with the share numbers that were validly retracted. A sibling's `Retract` of a file that came back would be dropped as
covered, so it has its own kind, `PersistentRetract`.

### Release 0.1.0

`Remove` stays a version 1 entry, so old readers apply it. A new one has the all-zero ID among its survivors, which they ignore.
A removal without that marker keeps its old meaning, so an upgrade relists no voided share and suspends nobody. A marker in a second
entry would have reopened the window described above. `confirm` signs each suspension again as an ordinary `Remove`.

## Review on paper

A model that had not written the rule reviewed it before it was built. It found no cycle and no violation of I1 or I2, agreed that
attestations would not be materially safer, and gave these counterexamples to my draft, which had a general `Confirm` entry.

| Counterexample | Change |
|---|---|
| A stolen admin publishes a `Confirm` of an admission that it withholds. The root's removal keeps the `Confirm`, and the admission then counts | No general `Confirm`. `ConfirmRetractions` and `Reject` cite a removal by hash, so they cannot precede it |
| `confirm` copied the removed admin's payloads, and with them the thief's survivor lists | It builds new removals from what is valid. Admissions need `--admit` |
| An honest removal and a thief's are both unconfirmed, so either command is wrong | `reject --keep` |
| After a `Reject`, the device signs a retraction that compacts its sibling's, and the file returns | Siblings of a removed device also sign a `PersistentRetract` |
| Two devices that consider each other suspended never exchange the `Reject` | Removal proofs contain rejections, and suspended devices keep asking for them |
| A `Remove` overtakes its confirmations, and holders preserve validly retracted files | Holders wait until they have reconciled, and 3 s |
| A lagging device reissues a stolen sibling's retraction as its own | It waits a day. Never reissuing would keep 640 bytes for each such file for good |

Both of us missed a stratum. One admin's `Reject` decides whether another admin's `Remove` is void, and my first fold applied the
admins' entries in arrival order. Four tests that shuffle a history failed at once.

The fault test found another defect. A `Reject` first named only the removal, so after the removal of a whole member, rejecting one of
its devices also hid the shares of the others. It now names the device too.

A second reading, of the code, found two more. `remove A` followed at once by `reject A` voided an honest removal that was still behind
a partition, and so let its target read later files. A `Reject` now lists the removals that it voids. The price is that a stolen admin with a
relay can suspend members again, and each time needs another `reject`. And removing a suspended device confirmed none of its old retractions,
so their pins never expired. It now takes those that the suspending admin had stated.

## What a thief or a colluding member gains

With a relay, and until `reject`: a removed admin can suspend every regular device, and any removed device can list files under its member's
name and hide its member's files. In 0.1.0 it could do only the last, for its own shares, but that was permanent. These remain:

- Files that were shared during a suspension need `reshare` for the reinstated devices.
- `reject` also voids honest entries that are still behind a partition. Their files keep their pins.
- A thief can make an unconfirmed share conflicted with a second one. It keeps its pins, but the log cannot tell which is the first.
- A device that stays linked to a stolen sibling for a day, without seeing the removal, makes that sibling's retractions valid.
