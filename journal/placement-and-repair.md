# Where copies go, and who replaces them

Time to `saved` should be 1.1 times one transfer although most candidates are laptops that may be asleep, and a lost copy
must be replaced without a storm every evening. The figures are simulated time from `reelswarm-proto/tests/replica`
(20 ms per message, a fixed fetch rate, one seed each), not measurements of daemons. Rejected options were only reasoned.

[Save nearby, spread once](save-nearby.md) has since put the cost of a transfer into the ranking.

## Placement

| Option | Result |
|---|---|
| Place after sealing | Adds the whole sealing pass: 30 to 120 s to a bound of 510 s |
| Ask one candidate at a time | 6 s for each frozen candidate |
| Start several replicas and keep the first | Spends bandwidth and space on copies that are thrown away |
| Probe six at the `Offer`, start one | Chosen. A 20 s transfer is saved at 1.014 times its duration, and at 1.088 with all five devices of the preferred sites frozen |

A frozen replica cost 6.4 s until `saved`, and one at 10 kB/s 20.8 s. A stall cannot be told from a slow source, so the
stalled replica with the most bytes keeps running beside its replacement. Two of the six probes go to a gossip neighbour
and a random device, since all the best-ranked candidates are behind the same WAN link. With 3 of 2,000 devices running,
that found one live device per batch, and a 1 MB share took 1.0 to 1.3 s to be saved on real daemons, once 19 s. A batch
now has two devices that are known to be running.

## Repair

Pin holders monitor each other by device, so 2,000 common files cost one ping, and idle files cause no evaluation and no
message. The absence delay of 72 hours covers a weekend (64 hours). Holders act in hash order, 10 s apart, and a later one
joins the replica that is already fetching: the removal of one of three holders caused exactly one fetch.

The first version counted every listed holder without asking, to let sleepers sleep. But knowledge of an absence is
local: a new holder starts its own 72 hours for a sharer that is long gone, and if the holder that knew then loses its
disk, one real copy passes for two. Now the disappearance of a pin makes the remaining holders count only those that
answer. The price is an occasional surplus copy when a loss or a handover coincides with a sleeping holder.

That gap was found while reading a failing test whose direct cause was different: the test's emptied node knew only the
admin, who was offline, so it never reconciled. An emptied device needs some peers besides its inviter.

Seeders were at first to pin whenever a file lacked pins. Same-site fetchers finish before a replica behind the WAN does,
so both copies would often have ended in one site. A seeder now pins only if no holder answers its ping.

## Members before sites

Placement first ranked a new site above another member. A sharer with a second device at another site then held both
pins, and its removal left a saved file without a holder. A second member now ranks first, even if that puts both
copies in one site. It stays a preference, because a sibling device is better than no replica, so `remove` also checks.

That check at first ignored a file with one pin, on the guess that it had never been saved. Removing both holders in turn
then lost a saved file without `--force`. The exemption is gone.

## A holder without its store

A device whose store was disconnected kept answering pings, so its pins counted for ever. It now withdraws those copies
after the shorter repair delay. Doing so at once would copy a whole store because of a loose cable.

At a start, a store that is itself a mount point looks empty when it is unmounted. Requiring the store's marker file would
also refuse a replacement disk, and device numbers change between boots. The daemon records the mount point instead, and
refuses to start if the same path now belongs to an enclosing volume.

## Absence in real time

On real daemons of 0.1.0, a laptop never replaced a dead co-holder. Absence was measured in the observer's uptime, and each
outage of the observer reset it. The reset had a reason: without it, a laptop that returns finds every holder absent. And only
holders measured anything, so an admin's `at-risk` was empty. The rejected options were reasoned, not built.

| Option | Result |
|---|---|
| Sum the unanswered time over outages | A laptop that runs 8 hours a day needs 9 days, and one that runs 10 minutes a day over a year. Kept only as a bound on false reports, at twice the delay |
| Wall-clock time since the observer's own last contact | A laptop that is opened at night after two weeks replaces every sleeping co-holder. So does a clock step |
| Heartbeats in the log | Breaks I5, and the entries never stop |
| A logical clock that advances while any device is connected | Needs no wall clock, but stands still at night in a group of laptops, and one member can advance it |
| **Gossip each device's silence as a duration, and take the minimum** | Chosen. Any neighbour knows what happened during a sleep, and so does a device without copies |

The wall clock measures only this device's own sleep. If it steps forward, every silence is too long, and the next report
lowers it again. So nothing is decided between a sleep and the next report. A report of 2,000 devices has about 24 kB, every
5.6 minutes on average (computed). In a large group, a report can lag by a good part of the storage delay, so an overdue device
is also pinged before it is replaced. After a holiday in which a laptop was closed for more than `repair_delay`, it is replaced: nothing
can tell it from a dead one.

A grace period must not end early, so it uses the opposite bound. Downtime counts only once another machine's wall clock agrees,
and only toward retractions that arrived before it. My first sketch credited it to all of them, which would have ended at once
the grace period of a retraction that a laptop learned of on waking.

## One ranking, and pins that move

There were three rankings: of probes, of replicas, and of surplus holders. The last put sites before members, the others members
before sites. Now one function ranks what a device adds to the other holders, and `compute_desired_holders` drops the worst
holder, adds the best candidate, or swaps one for a strictly better one, until nothing changes. Load is left out of swaps, so
each move raises a score that depends on the log alone. A test checks on 1,000 random groups that no single swap beats the result. It failed
for my first version, which never reconsidered a holder that it had dropped.

| Question | Choice |
|---|---|
| Storage role or site first | Storage. With sites first, the only workstation of a site got a pin of every file, and a laptop kept its pin unless its own site had storage. The price: if all storage is in one site, so are the pins |
| Place both storage copies at the share | No. The sharer would upload twice before `saved`. Its pin moves 10 s later, and the first replica can be the source |
| Does a move use the takeover rule | No. It waits for N other pins, so it needs no argument of its own, and nobody waits for it |
| How a holder learns that storage has room | It asks again after 10 s, doubling to 85 minutes, and at once when a storage device appears or returns. A failed attempt costs one request for each better device and no reread |
| Devices without a machine ID | Each is a machine. They are ignored when deciding whether the group has one machine, or a device that has joined but not started would end that mode |

## What the restructuring did to the size

The aim was less code, and it was missed. Lines exclude tests.

| | 0.1.0 | After |
|---|---|---|
| Methods of `Durability`, and the files that have them | 113 in 11 | 83 in 8 |
| Rankings of devices | 3 | 1 |
| Lines, without the local copies and their space | 2,692 | 3,485 |

Five rules are gone: the surplus ranking, the separate surplus release, the per-file table of monitored holders, the sharer's
own pin as a special case of the receipts, and the exception for voided shares in `drain`. The new behaviour costs more than they did:
reports, confirmed downtime, moves, machines and lost sources. Saving, repair and release share the planner, but each keeps its own
completion rule. I had expected a requested release to become a move with an unwilling holder. Its takeover and its search for a
second member each answer a [recorded failure](receipts-and-pins.md), so both stay.

## Two loops that never backed off

Both were in 0.1.0, and the simulated year found them. A drain without a reachable successor started again every 25 s, and made the other
holder reread one copy 63 times in 25 minutes. A release now queries no holder until it has a successor or a surplus, and its pause grows. And a
search probed every 4 s for as long as it failed: 28,000 requests in a 4-hour partition of 10 machines. Its interval now grows to 2 minutes.

## A replica that is slower than the crowd

In an uneven crowd, `saved` took 2.9 times its bound although other devices had the whole file at 1.3. Only the last option was built.

| Option | Verdict |
|---|---|
| Pin on a seeder that the log lists | A large group announces a fetched copy after up to 80 s |
| Ask several fetchers to store from the start | They finish together in an even crowd, and each surplus pin costs rereads of the whole file |
| **A probed device that is fetching answers again when it finishes, and is then asked to pin** | Chosen. The replica gets another second, and is always awaited beyond 90%. If it loses, it continues for 30 s, so a pin that moves to it reuses its pieces |

A candidate's load now counts its user's transfers too, so the replica of another file goes to an idle device of equal location.
