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
