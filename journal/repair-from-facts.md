# Repair from facts, with slack

## Problem

At 3583b36, `choose_purpose` mutated flags that remembered how a file's pins had changed: `has_lost_pin`, `was_fully_replicated`, the previous
list of pinners and the unreachable holders. Each path that created a pin had to set them, and a restart lost them. Reports on that release showed:

- A rescue pinned a copy beside a dead holder, and nothing was repaired or reported for hours (simulated seeds 36 and 40; the cause was read, not traced).
- 600 handovers that fit nowhere held the 8 first-come slots, and a small file's repair took 393 s instead of 8 s.
- 12 of 6,068 saved files were lost to two failures in seven simulated years. With two pins, a laptop's death leaves one copy for 72 hours.
- Only the holder whose pin was to move added the better holder, so a laptop that closed at `saved` stopped the placement.
- Lists were not identical for 33 s after a heal, because repairs and moves kept writing.

Unless a figure says otherwise, the evidence below is from the seeded tests in `reelswarm-proto/tests/replica`. Options marked "reasoned" were not built.

## What replaces the flags

`derive_step` is a pure function of the pins, of which holders answer, and of the devices in the log. `has_lost_pin` said "holders count only if
they answer" from a loss until the end of its repair. It was needed because a repair's first new pin made the count look complete. With a
target of three pins the count itself remembers: a file with a dead holder and one new pin still lacks a pin. The rule is now
"while a file lacks a pin, holders count only if they answer", and it holds after a restart and after a rescue.

| Option | Verdict |
|---|---|
| Store the flag (reasoned) | Fixes the restart, not the next path that forgets to set it |
| Always demand two holders that were heard in the last day (reasoned) | Every weekend would copy all files that are on two laptops, against I12 |
| Ask the holders for receipts, as before | A query could cause a reread, for each file. A ping is one round for each device |
| A spare pin only without any storage pin, as first designed (reasoned) | A storage device and a laptop are not enough: the laptop may sleep through the weekend after the other dies |
| A spare pin unless the best two holders are storage devices (built) | A test failed: two storage devices of one member never spread to a second member, because the mover was still among the best three |
| **A spare pin unless storage devices of two members have one** | Chosen. It needs no choice of the best two |

At first a message from the last 5 s before the shortage confirmed a holder, to save one ping for each share. On real daemons, a rescue followed the sharer's death within a second, the dead
sharer counted, and the repair did not begin within the test's 90 s. Only a message after the shortage began counts now.

The gap that remains: a rescued or cached copy that is pinned beside two listed holders which are both dead makes three, and waits for their delay.

The spare pin waits 5 minutes unless a better device exists, so that it does not compete with the crowd. `is_rescued` is gone: a rescued copy is pinned when it
completes, and the ordinary surplus release ends that pin. Protecting every cached copy of a file with too few pins (reasoned) would have made cache unevictable in a full group.
The protection of cached copies therefore still applies only while no present device has a pin.

## One holder acts

My first version let every holder add the spare pin, 10 s apart, and stop if it saw a candidate fetching. I expected the later holder to find
the earlier replica. It rarely did, since that device had to be in its probe batch and answer within 20 ms. In the simulated years, concurrent
duplicates transferred 0.7 to 1.6 bytes for each sealed byte, and spare pins 1.3 to 1.9. Every one was a `Takeover` and so was reread: 4 to 9
bytes reread for each sealed byte, against a limit of 3. Now the other holders only ping for 2 hours. If the first one stops answering, the file has one confirmed copy,
and the ordinary repair completes the placement. A rebalancing sends `Store`, and its release asks for the one reread, from the new copy.

The same mistake was in moves: each of two storage devices in one site found that its own pin should go to a new site. The backlog counted
every file twice, which is how the test found it. All holders now compute one target set.

That was not enough. On e7b230e, partial years of 100 to 350 days still transferred 1.5 to 16 bytes for spare pins and 4 to 13 for moves, and reread 11 to 60, for each sealed byte.
They also found a livelock, in which a device took over again the spare pin that it had given up. [simulated-year.md](simulated-year.md) has the changes that followed.

The years also showed surplus pins that stayed for weeks, because a backoff of 8 hours missed the hours in which three laptops were awake. It is 20 minutes now.

## The queue

Each risk has its own slots, and only transfers of higher risks count against lower ones. Counting searches too (reasoned) would let 600 hopeless repairs block
every handover. Within a risk, a search gives way after 2 s to a file that has not been tried. Letting searches run without a slot (reasoned) would
bound nothing. With 60 hopeless handovers or repairs, the tests bound the small file's repair at 5 and 6 s, of which 3 s are its delay.

## Pins that came and went

| Case | Cause | Options |
|---|---|---|
| The link between two storage holders is cut | Each replaces the other. The third holder sees both, and releases its pin as a surplus | Trusting reports over pings (reasoned) lets one member suppress repair. A growing delay (reasoned) never settles. **Chosen:** a holder that would replace the pin refuses to confirm its release |
| `unseed` on a site's only device | The refusal was a field of the copy, which `gc` deleted | **Chosen:** a record that outlives the copy. At first it also refused handovers, and the test with random unseeds then had too few of them; that would have blocked a drain. It now refuses only moves and spare pins |

Spare pins could fill a group that has room for two copies but not three, and leave new shares pending. A cap on the room that they take (reasoned) only
moves that point. Instead, a request that has found no room for 5 s makes workstations release spare pins of that size.

## Quiet lists

| Option | Verdict |
|---|---|
| Pause moves for a while after a heal (reasoned) | Neither side of a split changes its state, so there is no event. And the writes that followed the removal of two storage devices were repairs |
| Start work only in part of each period (reasoned) | Costs small files more than half of the repair rate, and transfers still end at any time |
| **Announce background pins at multiples of 10 s of the wall clock** | Chosen. The work does not wait. During the repair of 100 files on 5 devices, all digests stay equal and unchanged for at least 7 s |

A requester counts its own receipts until the log lists them, or it would repair again. `drain` and `unseed` announce at once, since the machine may be switched off next, and so
do rescued copies and cached copies that become pins. The fault test's long runs had not been repeated when this was written.

## Size

The aim was less code, and it was missed again. Four pieces of remembered state, the slot pools and the queries of a repair are gone, and `policy.rs` kept its length
(365 to 359 lines). The decision moved to `risk.rs` (178 lines). The queue, the pings, the announcements, the declined files and the rules for spare capacity add about 410 lines, without tests.
