# When a device may answer

## Problem

In 0.1.0, a daemon that was paused for 5 to 14 s listed an old index and fetched a retracted file. One that was started
without reaching anybody did the same with exit code 0. Handlers waited for the catch-up one by one, and a fetch by full ID
did not wait at all. Unless a test is named, the comparisons below are reasoned.

## Detecting a suspension

A process cannot tell SIGSTOP from scheduling delay, so the threshold has to be low and a false alarm cheap.

| Option | Result |
|---|---|
| One round trip before every query | Rejected: a sleeping neighbour would delay ordinary queries by a probe timeout |
| Lower the threshold of 15 s | Rejected: each stall would close all links. Each change of state also evaluates every stored copy, and where that takes longer than the threshold it triggers itself for ever |
| Refuse receipts while resuming | Rejected: a refusal ends an accepted request, so a stall of 1 s would discard a replica |
| From 1 s, probe the neighbours again, and hold back answers, holdings and receipts; durability sees no change of state | Chosen |

The worst case is a host that stalls all of its daemons, so that none is ready. In the synchronizer's test with 30 devices, that
cost 10 kB per device and at most 2.05 s of simulated time. The deadline survives a further stall; otherwise stalls every 2 s would never let it expire.

Reading the code showed a second cause. A probe reply that waited in a socket buffer during the suspension matched the new
probe to that peer, with the old root. Replies now repeat the probe's timestamp.

## A first peer that is as stale

| Option | Result |
|---|---|
| Only a ready peer counts | A group that was stopped completely never starts again |
| A majority of the devices | Laptops sleep, and dead machines stay members for a while. Three of ten online could neither save nor repair |
| Search the whole group for 2 s, then accept three devices or a majority; accept two after 30 s, unless both are empty | Chosen |

The search matters after a site's power failure: all neighbours are of that site. Two old disks that reach only each other
for 30 s still become ready. They cannot be told from the last two survivors, which have to repair.

"Empty" first meant having no content entry. That was wrong: two restarted devices of a group without files stayed `syncing` until a
third one started. It now means that the process found no entry in its database, which a second restart forgets.

A device that was ready before a suspension and finds nobody afterwards answers, and says that it is isolated, like any
other device in a partition.

## A fetch that has timed out

A deadline or a closed connection that the daemon checks before `link` leaves a window, since SIGSTOP can come between the two.
A second request that confirms the publication closes it, but needs staged outputs that outlive a request. Instead both sides
unlink one file, and only one can succeed. A client that loses waits for the reply.

## Whether another device knows

A partition looks healthy for seconds, so the state is no evidence. `RelayReply` precedes verification and does not exist within a
site. Equal roots are rare in a busy group. Pulling the entry back needs no new message and proves an insertion.

## Failed shares

`Abandon` compacts the `Offer`, and with it the name. Recording every share when it starts would add a sync to the main job. The
record is written on failure, or at the next start while the `Offer` is still in the log.

## Sharing without the group

The first gate also refused `share` on a device that had not reached the group, because its key could go to a member who was removed
meanwhile. But a laptop that wakes offline has the same stale view, and an editor on a train has to be able to queue a share. It now waits
for a running catch-up, and then stays pending as in 0.1.0.
