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

The price is that the union can exceed the quota by one burst for each device. The burst therefore shrinks as the group grows.
[docs/formats/sync.md](../docs/formats/sync.md#floods) has the values. They are chosen, not tuned: the authoring limit is above the whole
reference index, and the rate equals the gossip limit.

## Details that the design needed

- A joiner gets all of its peer's own entries from that peer, so catching up lifts the rate. It keeps the total.
- A flooder's root always differs, so its neighbours would download and refuse its backlog for ever. A peer is muted after 8 MiB of refusals.
  Disconnecting it would also end the transfers of a correct member that shares thousands of files at once.
- Removed devices have an account of their own. Otherwise one stolen laptop would lock its member out for good.
- The pool for unknown authors evicts from the peer that occupies most of it, and grew from 4 to 16 MiB. The membership entries of the
  tenfold history are 10 MB. A longer one can still overflow it, which costs a second delivery.
- Few bytes can cost much CPU time. Any member can sign retractions of another's files, and each query of such a file scanned them all. Any
  member's `Remove` invalidated every cache. Both were found by reading, and neither was timed.

## What remains

- The tests run four or five replicas in simulated time. No flood was run on real daemons or in a large group, so the excess is computed, not measured.
- Entries are held in memory, and a removal does not drop a flood. In a group of 2,000 it can add about 700 MB to every daemon.
- Two members that relay each other's entries are bounded only by a rate.
- Own retractions are still compared pairwise, and the cover of a key is quadratic in a hostile graph of epochs until their author is removed.
- The flooder's other devices can keep a few of its entries that no other member takes, until the flooding device is removed.
