# Bounding a member that floods valid entries

## Problem

Each device stored at most 8 KiB a second of each author, and anything while it was syncing. That is 700 MB a day for each device
key, and a member can admit any number of keys. The bound must be a total, it must not delay other members, and it must not make
lists differ for good. Entries from the guest protocol and those released from the pool for unknown authors skipped the limit.

## Options

Only the last was built. The others were reasoned about.

| Option | Verdict |
|---|---|
| Each device stores the first Q bytes of a member | A flooder gives each device other entries. Lists then differ until an admin acts, and reconciliation never ends |
| Keep the first Q bytes in a canonical order, and evict the rest | Converges, with a hard bound even under collusion. But a quota then deletes saved shares, and it cannot evict an `Admit` or `Rekey` under which another member has wrapped a file key |
| Suspend a member whose entries prove that it exceeded Q | Retractions lower the total, so a stale replica can hold such a proof against a correct member |
| **Limit only deliveries by the author's own member** | Chosen. Correct devices take everything from each other, so they converge on the union. Nothing is evicted, and the fold does not change |

The price is that the union can exceed the quota by one burst for each device. The first version shrank the burst as the group grew,
but not below the largest entry: 625 MiB for 2,000 devices. [The second](#one-burst-for-the-whole-group) bounds the sum.
[docs/formats/sync.md](../docs/formats/sync.md#floods) has the values. They are chosen, not tuned.

## Details that the design needed

- A joiner gets all of its peer's own entries from that peer, so catching up lifts the rate. It keeps the total.
- A flooder's root always differs, so its neighbours would download and refuse its backlog for ever. A peer is muted after 8 MiB of refusals.
  Disconnecting it would also end the transfers of a correct member that shares thousands of files at once.
- Removed devices have an account of their own. Otherwise one stolen laptop would lock its member out for good.
- The pool for unknown authors evicts from the peer that occupies most of it, and grew from 4 to 16 MiB. The membership entries of the
  tenfold history are 10 MB. A longer one can still overflow it, which costs a second delivery.
- Few bytes can cost much CPU time. Any member can sign retractions of another's files, and each query of such a file scanned them all. Any
  member's `Remove` invalidated every cache. Both were found by reading, and neither was timed.

## One burst for the whole group

Rereading found a second hole: every syncing device lifted the rate for any peer, so a flooder could give 64 MiB of different entries
to each laptop that woke up. Only the last option was built.

| Option | Verdict |
|---|---|
| Only devices chosen by a hash of the member take its large entries | A tight bound, but authors have to route to them, and they may all be asleep |
| Limit relayed entries at the quota | The same total arrives later, and lists differ for days |
| Buckets that start empty and fill on demand | A flooder fills all of them, and then delivers at once |
| **Divide a quarter of the unused quota among the devices** | Chosen. It needs no message and no format change |

- A share of 8 KiB cannot hold a 256 KiB entry. Such an entry passes with probability burst / cost, which keeps the mean over the group.
- 1 KiB a second is too slow for a correct member that shares thousands of files. A flooder can contact everybody, but only about eight
  devices have drawn it at random. Those grant more, and only they lift the rate while catching up. The larger burst is divided by the
  member's device count, or admitting devices would multiply it.
- A session with refusals no longer marks its entries as declined, and the device waits for another peer before it becomes ready.

## On real daemons

`bench.flood` runs a flooder on the real transport. [docs/performance-log.md](../docs/performance-log.md#a-flooding-member) has the
results. The change's own gain, with 24 daemons and 20 s of shares (the builds did not run alternately):

| | Before, one run | After, three runs |
|---|---|---|
| Stored files of the flooder; the quota holds about 129,500 | 351,669 | 78,663 to 78,902 |
| Peak RSS; file sizes of the median node | 345 MB; 493 MB | 99 MB; 118 MB |
| Time to identical indexes | 30.8 s | 1.3 s |
| The median new file of another member | 0.07 s | 0.07 s |

Before, only the flooder's link limited it, and 60 daemons did not converge within 60 s. That run polled digests every 50 ms, which also
slows the daemons.

The delay of other members' entries follows the host's CPU. With 100 daemons (one run), files took 0.5 to 1.5 s in the first 25 s, about
0.1 s while the rate fell, and the idle 0.06 s once the quota was used. That flood ended 0.5% above the quota; on the saturated host with 150
daemons it ends 15% above. A fourth run with 1,000 daemons was cut off when the VM was returned; its two files took 7.4 and 6.2 s.
The largest items of a profile are BLAKE3 and `summarize_range`, so reconciliation costs at least as much as the signature checks.

## A bound that does not depend on the rate

The 150 saturated daemons stored 74 MiB against the quota of 64. Reading gave three causes:

- Buckets refill with time, whether or not a device has seen what the others took. The group takes at least 0.5 MiB a second until the
  devices see the quota used, so 10 MiB fits a lag of 16 to 20 s. The bound had assumed 5 s. The lag itself was not measured.
- The bursts stop shrinking at 48 MiB, so any lag exceeds the quota.
- The 4 KiB for retaining an own retraction were missing from the charge, so such a flood grew nine times faster than its rate.

| Option (only the last was built) | Verdict |
|---|---|
| Refuse from 56 MiB | Moves the limit, and a longer lag exceeds it again |
| Let the bursts shrink to zero | At a lag of 20 s the first bursts alone give 61 MiB. It also blocks a full member's retractions |
| Refill in minutes | Holdings pass through the same bucket, and a storage device publishes them all day |
| **Each device assumes that all others have added as much as it has** | Chosen. The rate still bounds CPU time, and an allowance bounds growth |

Let entries spread within *d*. A device that accepts an entry in the last *d* has seen the total *T* of 2*d* ago, and remembers what it has
added since. All devices together have then added less than the quota minus *T*. A memory of 120 s covers *d* = 60 s. A device counts the
smaller of what it took and what the account grew, so superseding entries are free. Random acceptance keeps the bound only on average, for
which 2 MiB are held back. `different_floods_to_all_devices_stay_within_the_quota` checks a model with 150 and 2,000 devices and lags of 5 to 60 s.
`bench.flood` was not run again.

The price, computed: in a large group a member with one device can add about 5 MiB, or 10,000 files, in 4 minutes, and one with three devices a third of that.

## What remains

- A flood delays other members' entries where CPU time is short, because nothing gives gossip priority over reconciliation.
- A flood of entries that supersede each other never uses the quota. It costs every device CPU time and up to about 2 MiB a second until an
  admin removes the device, and `status` does not name it. Shares and retractions in turn would also fill the audit record to its 1 GiB (by reading).
- Each side of a partition, and each syncing device that draws the flooder, can still take a quota. Neither was run on real daemons.
- An author relays to the device of a site that replied last. One that acknowledges and drops entries leaves that site to reconciliation.
- Entries are held in memory, and a removal does not drop a flood.
- Two members that relay each other's entries are bounded only by a rate.
- Own retractions are still compared pairwise, and the cover of a key is quadratic in a hostile graph of epochs until their author is removed.
- The flooder's other devices can keep a few of its entries that no other member takes, until the flooding device is removed.
