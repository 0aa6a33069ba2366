# What an admin's decision covers

## Problem

[removal.md](removal.md) made the entries that a removal misses unconfirmed. The fold kept I1 and I2, but runs with real daemons
showed six wrong defaults:

1. A removed and rejected admin could still cut the links of any member, and reinstated members lacked the keys of that time.
2. `remove --device` covered the devices that its target had admitted. `reject --device` did not.
3. `confirm` applied to entries that arrived after the admin's review, and reported success when it changed nothing.
4. A `Reject` lost its effect when the root key removed its author without having seen it.
5. A valid retraction by a sibling was lost when the sharing device retracted too and was rejected.
6. Whatever a thief signed before the removal was permanent.

Two constraints shaped every option. Compaction cannot change, because `3583b36` would retain another set and the two builds would
reconcile forever. And a new entry kind is never compacted, for the same reason. The verdicts in the tables are reasoned, not measured.

## 1. A removal by a rejected admin only withholds keys

| Option | Verdict |
|---|---|
| A `Reject` voids all later removals | An honest removal behind a partition is lost, and its target reads new files |
| Every unconfirmed removal only withholds keys | Removing an honest admin would give links back to a thief, with no decision by anyone |
| The target keeps its links, but its entries are unconfirmed | One entry with no survivors makes all files of a member unreachable by name |
| **An unconfirmed removal whose author has a valid `Reject` is a restriction** | Chosen |

A **restricted** device is current: it has links, its pins count and its shares are valid. Its retractions hide files and free no copy. No other device wraps a key for it, and an
epoch that it can derive is not clean. A device that it admits is restricted too, unless the removal names that admission. So the
devices that get keys are exactly those that `3583b36` regards as current. A restricted device ignores its own restriction when it
wraps, since it knows its own keys. Without that, each of its shares would start a new key tree. `confirm` turns a restriction into a
removal, which keeps only what the restriction named. A further `reject` ends it.

### Keys follow on reinstatement

An ordinary `Grant` would also give the key to later joiners, against P2. The log cannot tell whether a member joined before a share.

| Option | Verdict |
|---|---|
| Grant every file that a reinstated member lacks | A late joiner has a stolen admin suspend it, and gets all earlier files |
| Infer the order from the epoch graph | Sound, but it has no witness for the latest joiner |
| A placeholder wrap in the `Share` | `3583b36` would count the member as a key holder |
| Record every member whose removal could still be undone | A permanent entry for each daemon run, with all unfinalized leavers |
| **The sharer records the members that it left out, in a `Withhold`** | Chosen |

`Withhold` lists share numbers and members. It is signed in the write of the `Offer`, `Share` or `Grant`. Beside an `Offer` it covers the
rest of the daemon run, so a long suspension costs one entry for each run. Any device of the sharer later signs `Grant`s with direct wraps
for the devices of those members that may have keys and lack this one, or one ordinary `Grant` if that reaches nobody else. Only valid
`Withhold`s of the sharing device count.

A sharer that has not seen the removal of the admin regards that admin's removals as valid. It remembers those targets in memory, and signs the
`Withhold` when the removal loses its validity. If it restarts before that, its files need `reshare`.

## 2. One set of devices

`unconfirmed`, `confirm` and `reject` use one function. It returns the target's devices and, transitively, the devices that they admitted
that are removed siblings or have no valid admission. A device kept with `--keep` is current, and ends the descent.

## 3. A decision names its effects

The log's authoring functions take a list of effects. The terminal prompt and the web page send the IDs of the effects that they display, and their queries count as no review.
For separate commands, the daemon remembers which effects `unconfirmed` has returned. `confirm` applies only to those. `reject` still voids
all shares and retractions, later ones too, but after a review it ends only the suspensions that were shown. An optional digest argument was
the alternative, and would have left the default unsafe. A decision that signs nothing exits 1.

## 4. A rejection that is not fully valid still hides

A `Reject` that is unconfirmed, or that cites an unconfirmed removal, voids the `Share`s that the cited removal does not name, and those of
devices whose admissions it does not name. It revives nothing: retractions and suspensions stay unconfirmed. `unconfirmed` lists it, and
`confirm` signs it again without its list of suspensions, which a thief may have chosen. The strata are: the root key's decisions; the valid
`Reject`s, `Revoke`s and `ConfirmRetractions` of admins; all other decisions. No entry of the third changes the validity of a decision.

## 5. A sibling's retraction carries a guard number

| Option | Verdict |
|---|---|
| Always sign a `PersistentRetract` | My first design. It costs 168 bytes for good, and the simulated year picks the retracting device at random among the member's, so the index would grow with the history |
| Compact `PersistentRetract`s | `3583b36` would not |
| Sign one when the `Retract` is compacted | The wrong cut is listed again for as long as that sibling sleeps |
| **Retract a second, unused number too** | Chosen |

An own retraction drops a sibling's only if it covers all of its ranges. The sibling adds the file's number with an inverted run ID, which an ordinary
`retract` does not cover, so the entry stays under the existing rule of both builds. The reissue covers it, and what remains is at most as many
ranges again in the own retraction. A thief with modified software can retract the guard number too. That works only on a retraction that the removing
admin had not seen, and that was signed before its author saw the removal.

## 6. Undoing what a removal keeps

The admin selects shares and retractions by file or by age. The age is the time at which the admin's device received the entry, from its audit
record, because a thief sets the label in a `Share`. A `Revoke` cites a removal and lists them. At the removal, the `Remove` also omits them and a
`Reject` accompanies it, so that `3583b36` agrees. A `Revoke` that is unconfirmed, or cites an unconfirmed removal, voids the shares and makes the
retractions unconfirmed. Holders republish a compacted `Share` as before. The removal could not name that `Share`, so the command waits for it and
then names it.

Two steps made a sibling's retraction permanent within the grace period. The sharing device reissued it after a day, and now waits for the grace period.
`remove` with the root key finalized it, and now skips its own targets and rejected devices. My first rule for both was to wait until the file
has no pin. That was wrong: holders stop announcing a pin at the retraction, not at its expiry.

`remove --device` refuses if the admitted devices that it includes would leave the member with none. For a member's only device it needs `--force`, which
states that the device is stolen or gone: a script that reacts to a theft must not fail when there is nothing to keep.

## Review on paper

A model that had not written the rules reviewed the first version of this file. It found no cycle and no violation of I1.

| Counterexample | Change |
|---|---|
| A concurrent removal by a second admin names the fake, and so undoes the `Revoke` | A `Revoke` overrides every removal that does not name it |
| The thief preserves a second `Share` of the real file's ID, and the command names that one | Only a `Share` that a current device has preserved is restored, and only if all such agree |
| A removed admin voids a member's file with a partial `Reject`, and the name resolves to another file | Such a file blocks its name, and is rescued like an unconfirmed one |
| An honest removal becomes a restriction, and its target then retracts everything, validly | A restricted device's retractions are unconfirmed, and `confirm` keeps only what the restriction named |
| A stolen sibling signs a `Withhold` for the desktop's files and a later joiner | Only the sharing device's count |
| The web page's polling counts as a review | It does not. A script that polls `unconfirmed` on the admin's device still does |
| `remove --undo FILE` also rejects honest entries behind a partition | Kept for `3583b36`, and the command says so |

## Checks

The naive fold has the new rules, and equals the real one on 32 further histories in which a removed admin keeps deciding. Eight switches, each
turned off alone, failed at least one directed test: the restriction, its key cover, the entitlement to withheld keys and its cache, the set of
devices, the partial `Reject`, the guard number, and the rule that only a removal which names a `Revoke` overrides it. 40 seeds of the fault
simulator had no violation; it signs no `Revoke`. With a daemon of `3583b36`, an undo at the removal gave equal indexes.

One directed test found an older gap. Turning a suspension into a removal named only the entries in the log, so a share that a late retraction had
compacted came back as voided. The removal now names preserved shares too. If the `Preserve` arrives after it, the file still needs `restore`.

## What a thief or a colluding member gains

| Who | Gains | Until |
|---|---|---|
| A stolen admin, removed but not rejected, with a relay | As before: it suspends members. New: it hides the shares of regular members and of removed devices, and keeps the pins of removed devices' retracted files | `reject` |
| The same after `reject` | It withholds new keys, and nothing else | The next `reject`; the keys then follow |
| A stolen admin that is not yet removed | It revokes entries of removed regular devices, as it could already void those of current ones. Its removals of members stay permanent | `restore` |
| A stolen device whose honest removal the rejection of its admin had not seen | Links, ciphertext and valid shares, but no new key, also not through a device that it admits | `confirm`, then `reject` |
| A member that colludes with a stolen admin | No key: only the sharer says who was a member at the time of a share | |

A `3583b36` device treats a restriction as a suspension, ignores `Revoke`, and asks for an upgrade once it stores a `Revoke` or `Withhold`. It never gives a
key to a device that this build would refuse.
