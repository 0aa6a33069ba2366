# Where copies go, and who replaces them

Time to `saved` should be 1.1 times one transfer although most candidates are laptops that may be asleep, and a lost copy
must be replaced without a storm every evening. The figures are simulated time from `reelswarm-proto/tests/replica`
(20 ms per message, a fixed fetch rate, one seed each), not measurements of daemons. Rejected options were only reasoned.

## Placement

| Option | Result |
|---|---|
| Place after sealing | Adds the whole sealing pass: 30 to 120 s to a bound of 510 s |
| Ask one candidate at a time | 6 s for each frozen candidate |
| Start several replicas and keep the first | Spends bandwidth and space on copies that are thrown away |
| Probe six at the `Offer`, start one | Chosen. A 20 s transfer is saved at 1.014 times its duration, and at 1.088 with all five devices of the preferred sites frozen |

A frozen replica cost 6.4 s until `saved`, and one at 10 kB/s 20.8 s. A stall cannot be told from a slow source, so the
stalled replica with the most bytes keeps running beside its replacement. Two of the six probes go to a gossip neighbour
and a random device, since all the best-ranked candidates are behind the same WAN link.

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

## Duplicate pin IDs kept shares pending

In fault seeds 1053 and 8618 a holder handed its pin over after it had sent the sharer a receipt. The stale receipt added
no copy, but excluded the only candidate from placement. The sharer now queries the holders of a duplicate pin ID again,
with exponential backoff. In seed 8502 two devices kept one pin ID permanently. The log listed three pins, so nobody
repaired, and the only candidate was the sharer, which now pins a copy itself in that case. Still open: if every device
has a pin and two of them permanently share an ID, a share that needs all of them stays pending.
