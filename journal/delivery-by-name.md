# Sending a cut by name, and knowing who has it

## Problem

Sending a cut to 12 suites took 12 subscriptions and 12 tags. `delivery` counted seeders by site, so it named nobody, lost a recipient after `gc`, and counted a device that had only run `seed`.
`Holdings` cannot say "verified": it has two flags, and earlier releases disconnect the sender of a third.

## The send

| Option | Verdict |
|---|---|
| A request to each recipient | Misses a laptop that wakes after the sharer has left |
| A new kind of entry | Earlier releases keep unknown kinds forever, so no retraction could compact it |
| Recipients in the `Offer` | Needs a second mechanism for a later `send` |
| **A `Grant` with no key** | It is already gossiped, limited to the sharer, covered by I13 and compacted. Real `8964bde` daemons relay and compact it, and gain no key |

A site or a project is stored by name, so sending to 800 machines of a site is one entry. 800 named devices are 16 entries. A send must not count as a reshare in `record_omissions`, or a reinstated device would be
granted the key, and must not take the room of real grants in a retained pin.

- `share --to` first sent after the `Offer` was on disk. A crash between the two left a share that resumed, became `saved`, and reached nobody. Both are now one write.
- A recipient without the key is a warning and the state `lacks_key`, not a refusal. A refusal would make one new hire block a send to its whole site.
- A new inbox takes the sends of the last 7 days. With none, the advice of `lacks_inbox` would not work. With all, a new machine would fetch everything that its site was ever sent. This is why a send has a time.
- A site omits its storage devices, which have no inbox and would keep `--wait` from ending. A removed recipient stays, as `failed`; otherwise its removal would make `--wait` exit 0.

## The states

Only `verified` is pushed and stored, because only it stays true. All other states are asked for, and an answer counts only until the device misses a later query. The push waits up to 4 ms for each device of the group.
Its reply does not wait for the sharer's disk: 16 handlers serve all guest requests, and the next query recovers a lost report.

We considered listing fetchers from the coordinators, and letting an admin read the sharer's table. Both make one device speak for another. A [sweep](device-health.md) of all devices is fast enough, and needs no new swarm message.

## Polling slowed the crowd

The first `--wait` swept everybody and then asked up to 100 devices in each poll. We had estimated that as 0.3% of a gigabit link, and overlooked slower ones, where a handshake is as large.

`bench.fleet`, 300 daemons, 240 fetchers, 16 MB. Ratios are to the bound:

| Design | Links | p50 | Last |
|---|---|---|---|
| 100 devices a poll; one run on 6 cores of a busy host | 5 Mbit/s | | Over 3.5: six fetchers were unfinished after 90 s |
| Before this change, subscriptions by tag (`bench.flash_crowd --subscribe`) | 8 Mbit/s | 1.14 (1.14 to 1.15) | 1.16 (1.15 to 1.17) |
| With pushed reports, subscriptions by tag | 8 Mbit/s | 1.14 (1.14 to 1.14) | 1.15 (1.14 to 1.15) |
| The same, `share --to` 240 members, and `--wait` at 5 devices a second | 8 Mbit/s | 1.16 (1.15 to 1.17) | 1.16 (1.16 to 1.18) |

The last three rows are medians of three alternating runs on 32 cores. The first row differs in more than the polling, so it gives no exact cost. The two commits also differ in other changes. The last row costs about 0.3 s,
which includes resolving the recipients; we did not separate that from the polls. `--wait` ended 1.1 to 1.9 s after the last output.

## What remains

- With 800 recipients, polls need 160 s to ask each once, and the others are `unknown` until then. A plain `delivery` asks all. The rate could follow the measured uplink.
- An inbox never fetches a file twice, so sending it again after a cancellation does nothing. Once the cancelled job is pruned, the device reports `queued`.
- An unconfirmed send of a removed device is listed by `unconfirmed` as a `reshare`.
- The sharing device keeps 40 bytes of memory for each verified device of each live file.
- The fault test's check accepts any fetch without a reply as evidence, and does not check that every output is reported.
