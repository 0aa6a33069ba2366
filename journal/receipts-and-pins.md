# When a share is saved, and when a pin may end

Editors delete their original after they read `saved`, so the question for each option was which crash or race makes
that word false. The rejected options were reasoned through, not built.

## Receipts

| Option | Result |
|---|---|
| Persist receipts and add them up | Rejected. A replica confirms on Monday, loses its copy on Tuesday, and the missing second member answers on Wednesday: `saved`, with one copy |
| Count the pins in the log | Rejected. They are just as stale, and say nothing about the key |
| Receipts as soft state under one nonce, valid for 10 s | Chosen. It costs one more round trip after a long transfer, and restarts need no special case |

A fresh receipt is still false if the file was deleted behind the daemon, so a holder rereads its copy first. Rereading
60 GB for each receipt would spoil the time to `saved`, so a verification at first lasted 5 s plus 1 s per 10 MB. A review
showed that even a deleted 60 GB copy then got receipts for 100 minutes. The options were reasoned, not timed:

| Option | Result |
|---|---|
| Read the header and commit marker before each receipt | Chosen. It finds deletion and truncation, and no corruption |
| A fixed cap of 5 minutes | Rejected alone. Two holders that each need longer than that to reread are never valid together, and the sharer rereads after every transfer of more than 5 minutes |
| The cap, doubled by each repeated verification, and extended at the sharer while a replica fetches | Chosen. In a unit test, two holders that need 15 minutes a read are valid together after 6 reads. Under constant requests the window grows back to the old bound |

The first version took every completed fetch for a verification. But a resumed or repairing fetch reuses stored pieces
without reading them, so a copy that was corrupted while partial got a receipt. Now only a copy's first fetch, within one
process, counts; any other is followed by a full read before a receipt. That flag at first survived a cancelled fetch, so
pieces that were days old counted as verified. It now ends with the fetch, and at a deadline.

Corruption within a verification's validity still got a receipt, and a releaser then deleted an intact copy.

| Option (reasoned) | Result |
|---|---|
| Reread before every receipt | Adds a pass to the time to `saved`, 60 s on 510 s at 1 GB/s, and still misses what is corrupted behind the reader |
| Reread before a takeover receipt | Chosen. No user waits for it, and only this receipt deletes a copy on the word of one device |
| Compare the file's ctime with that at its verification | Chosen. The presence check already calls `stat`. It finds every later write through the file system, and no media fault |

Writing the test showed another defect: the end of a fetch and the end of a reread were one event, so a second fetch of
the same file could answer for a reread that was still running. They are two events now.

That reread had three holes, all found by reading.

| Hole | Change |
|---|---|
| It followed the fetch at once, so it read the page cache and never the drive | Every reread and scrub first evicts the copy: `posix_fadvise` on Linux, `msync(MS_INVALIDATE)` on macOS as in vmtouch. The macOS call has never run |
| A reread that was already running could answer the request | The request's arrival time is a lower bound on the reread's start |
| I had assumed that only a takeover deletes a copy. A surplus release does too, on verifications up to 100 minutes old for 60 GB | A releaser asks with `Reread`, under the same bound |

The releaser sends `Reread` only until a device has confirmed its pin. Sending it whenever the last reply lacks a pin
looked simpler, but two slow holders could then outlast each other's validity forever (reasoned).

My first version could stall a drain, which a reading review found. A release without a successor ended after 15 s, and
its next attempt demanded new rereads. No test saw it, because their rereads took no time. A release now waits for its
holders, within their stall timeout.

I first put 5 s between two rereads of one copy, and took it for free. But holders that release at once refuse each other
while they wait. `pins_survive_random_unseeds_power_losses_and_message_loss` failed its check for enough handovers, so I
counted its replica fetches over 24 seeds:

| Variant | Total | Worst seed |
|---|---|---|
| Without `Reread`, 5 s | 636 | 16 |
| `Reread`, 5 s | 400 | 4 |
| `Reread`, 1 s (chosen) | 643 | 16 |
| `Reread`, no limit | 710 | 18 |

No protocol closes the rest: a sector can fail just after it was read, and the drive's own cache can answer the read.
`saved` still accepts a seal or a first fetch, since a read from the drive would add a pass to every share. It needs two
independent faults to lose such a file before the next scrub.

## Handover and surplus

Repair after an absence leaves three pins when the holder returns. Never releasing one would add half to the storage of
every affected file.

| Option | Result |
|---|---|
| Release when the log lists N others | Unsafe: all holders can decide so at once |
| Release when N holders of higher rank confirm | The first design, and wrong. B confirms to A, then hands over to low-ranked C. A confirms to C. Both release, and one pin is left |
| A releasing device confirms to nobody | Chosen. Rank only avoids collisions. The argument is in docs/formats/durability.md |

Confirmations are not simultaneous, so a pin that moves during a round could answer twice.

| Option | Result |
|---|---|
| A successor inherits the pin's ID, and distinct IDs are counted | The first design. A lost takeover receipt or a restored releaser leaves one ID on two devices. They count once for the sharer but twice in the log, so nobody repairs, and the share stays pending (fault seeds 1053, 8618, 8502 and 2371) |
| The same, with repeated queries of duplicates and a pin by the sharer | Built. It fixed three of the seeds, but not 2371, in which no device was left to take another pin |
| A holder of a duplicate draws a new ID | Unsafe, by reasoning: a paused releaser has confirmed the old ID and still holds its takeover receipt, so it counts beside its successor and then releases |
| Count devices, but only those that confirm one pin both before and after the nonce is drawn | Chosen. The counted pins all existed at one instant, so no ID is inherited and the duplicate handling is deleted. A short share takes one more round trip; a long one already had it |

The wrong guess was that duplicates needed a better resolution. They were a product of the counting rule.

## Interrupted seals

The starting design retracts an offer whose seal was interrupted. A backup taken during sealing and restored in a
partition looks exactly like that, even with a local "sealing" record, and the retraction would destroy a saved share.
No local state can tell the two apart. `Abandon` withdraws only an offer, and loses to a `Share` in any order.

## Grace period

A wall-clock deadline ends early after a clock jump. Requiring both clocks to agree gives the same result as running
time alone, so only running time is counted. A laptop that runs 8 hours a day keeps a retracted copy three times as long.

## Three repairs that never started

In fault seeds 1257 and 2158 the last holder was releasing its pin, so it did not repair, and every candidate declined
the takeover. A releasing holder now repairs once a shortage has lasted 15 s and it has no successor. In seed 1986 the
sharer of a pending share counted stale receipts forever. It now queries a holder again every 30 s while the log does
not list its pin. In seed 5149 a sharer lost a piece before `FinishShare` completed, and its exchange kept
`Role::Source`. The daemon's engine had the same defect as its model, and both now restart the exchange when sealing
ends. Only the model's fix is exercised by that seed.

## Planted bugs

Each bug was enabled alone, and the test beside it failed.

| Bug | Test |
|---|---|
| A receipt is sent before the write | `no_receipt_precedes_a_successful_write` |
| A pin is released when its successor is chosen | `two_holders_cannot_hand_over_to_one_successor` |
| Receipts never expire | `old_receipt_of_a_lost_copy_does_not_save_a_share` |
| Every fetch counts as a verification | `resumed_fetch_is_verified_before_its_receipt` |

The tests of the later fixes were run once with all of those fixes disabled together, and each failed.
So did those of the three holes in the reread.
`restored_releaser_and_its_successor_count_as_two_copies` fails with inherited pin IDs, at `ccd6be6`.

## A clone as the second successor

A handover ended on one takeover receipt. The safety argument assumed that a device has one pin record, which is false for a cloned
data directory, and the [fault test lost a saved file](fault-testing.md#two-handovers-to-a-device-and-its-clone). The reviews and the
simulator had missed it; the simulator counts pins by machine, not by device ID.

| Option | Result |
|---|---|
| Call it two faults, and so beyond the promise | Rejected: the manual tells users to stop a clone |
| Let one of the holders keep the single receipt | Reasoned: it can still hand over to a clone of the other holder's successor |
| Partition the devices among a file's pins | Reasoned: a format change, and no successor in a small group |
| A takeover and a confirmed pin on a second device | Concurrent releasers refused each other for 15 s at a time, and the random handover test failed its check for enough handovers |
| Also, a releaser confirms its pin to devices that precede it, and restarts its round (`7b8c602`) | The replica tests passed. The simulator and a review both found that a file with three copies fell to two: a releaser was counted beside its successor, and then used the takeover |
| **Also, confirming its own pin voids the releaser's takeover** (`97ba9ee`) | Chosen |

The cost is a reread by the other holders at each handover, and a second transfer if none of them answers. A whole drain of 2 GB
on tmpfs takes 1.056 times the bound of a 1 Gbit/s link; neither cost was timed alone. The
simulated `seed` storm of 1,000 devices sends 5.29 kB/s at p99 (5.22 to 5.43), against 5.37 (5.18 to 5.42) before.

Two replica fixtures relied on a release against one receipt. Each got a fourth node, and a model that did not write the change found them as strict.

## When one member's pins suffice

A surplus pin is released only against the pins of two members. A handover that lost its takeover receipt can end only as such a
release, so it waited forever if the successor and the other holder belonged to one member and no other device had space.

| Option | Result |
|---|---|
| A flag in memory waives the rule after a takeover (`97ba9ee`) | A restart lost it, and it outlived a cancelled release and the successor's removal |
| Store the takeover's nonce | Reasoned: a restored disk would revive a takeover that a confirmation has voided |
| Store the devices that were asked to take over (`642decd`) | It fixed those cases. A review then reproduced three others that were still blocked after 3 simulated hours: a full disk loses the record, the successor hands over in turn, or another holder chose both successors |
| **A requested release waives the rule after searching for 15 s** | Chosen. It needs no record, and each case ends within 30 s |

My wrong guess was that the waiver had to be justified by history. Placement already accepts a second device of the same member when it is the only
candidate, so a failed search permits nothing new. An automatic release never waives the rule.

A second review reproduced two defects in my first version of the search (`ce9a89f`). Its deadline ended with the collection, so a holder
that needed 30 s to reread a small file blocked it. And it expired during a long fetch, so a successor that then failed was not replaced.
A third found that the deadline now outlived a holder's outage, so a candidate that returned with it was skipped. An outage resets it.
With real daemons, a drain whose receipt was lost ended 15.5 s after the restart (one run).

Writing the tests showed that any holder could set `is_takeover` without having been asked, and so bypass the rule. The claim now counts only from a
device that the release selected.

## A restart of the requester

After a restart, a sharer or releaser probes with `Query`. That replaced its accepted request, and the replica deleted the partial copy. With 5 s
of a simulated 20 s fetch left, the pin took another 20.2 s. The replica now continues for 30 s and reports `has_copy`, so it is
preferred among devices of equal location. Keeping the pieces without the fetch (`ce9a89f`) gave up their reserved space, and so could exceed
`min_free_bytes`. Ignoring the `Query` instead would let a takeover finish under a nonce that nobody knows.

## Model checking

Three earlier designs of the release looked right on paper and were not. The counting rule is now one type, `ReceiptRound`, and a
unit test explores every interleaving of it in six small groups. A breadth-first search over a hash set is 15 lines, so
no model-checking library is used. Two reductions keep the test quick. A nonce is only "present" or "old". And a reply arrives in
the step that issues it, which loses nothing because the decision can be delayed instead. The holder's side is a model of a few lines, not the real code; the
replica tests and the fault simulator cover that.

The six groups have 92,908 states in all, none with too few pins. Each of six planted bugs is found: keeping the nonce, or only the
takeover, after confirming the own pin; counting a pin without its earlier receipt, or without its later one; releasing on a takeover alone; and
confirming a takeover to any requester. Three of these were once the design.
