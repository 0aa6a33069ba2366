# Journal

One file for each design decision: the problem, every option with its figures, and what failed. An entry describes the code
of its time. The [manual](../README.md#documentation) describes the present.

## The crowd

- [Where the time goes at `8964bde`](full-size-run.md)
- [A studio on separate machines](studio-on-separate-machines.md)
- [A studio of 500 machines](studio-of-500-machines.md)
- [Measuring a crowd on a studio's network](studio-instruments.md)
- [The crowd scheduler](crowd-scheduler.md)
- [One scheduler for each device](device-scheduler.md)
- [One budget for each site link](site-link-budget.md)
- [The queue of a home uplink](home-uplink.md)
- [Priorities under contention](contention.md)
- [Slow uplinks in a crowd](uneven-crowds.md)
- [Zones below the site](zones.md)
- [Roles by outcome and by rate](roles-by-outcome.md)
- [Devices that accept no connection, and gateways](unreachable-devices.md)
- [Senders and roles in long transfers](outcome-in-long-transfers.md)
- [Starved desks, mixed zones and stray members](zone-repair.md)
- [Fast machines in the wrong zone](fast-machines-in-zones.md)
- [The main job in the simulator](simulated-full-size.md)
- [A source's pieces in flight](source-flight-limit.md)
- [A small site behind limited paths](limited-pairs.md)
- [Stripe relays](stripe-relays.md)
- [Full speed between sites without BBR](site-lanes.md)
- [Site links slower than the node links](slow-site-links.md)
- [A partition heals during a crowd](heal-during-a-crowd.md)
- [Playback](playback.md)
- [The read-only mount](mount.md)

## The data path

- [Passes over the bytes, and wakeups](data-path.md)
- [The processor time of a piece, and crowds at 10 Gbit/s](piece-path.md)
- [Wakeups, lane threads and slow disks](lane-threads.md)
- [Fewer wakeups for each piece](wakeups.md)
- [Drives that are slower than the link](slow-drives.md)
- [CPU time per piece](cpu-per-piece.md)
- [TLS or sendfile on lanes](bulk-transport.md)
- [Writing each byte once](write-once.md)
- [Reading back during the transfer](read-back.md)
- [What a fetcher stores](fetcher-storage.md)
- [The disk format of a stored copy](piece-store.md)
- [Large files, the page cache and directories](large-files.md)
- [Stalls, and the replica's lock on the data path](stalls-and-snapshots.md)
- [Sources, outputs and directory shares](sources-and-outputs.md)
- [Shares that resume](resumed-shares.md)
- [Times, modes and extended attributes](file-attributes.md)
- [Fetching some items of a directory](partial-fetch.md)
- [Delta transfer](delta-transfer.md)

## The log

- [Folding and compacting the log](log-fold-and-compaction.md)
- [Compacting what removed devices leave](finalization.md)
- [Gossip](gossip.md)
- [Reconciliation](reconciliation.md)
- [When a device may answer](readiness.md)
- [Bounding a member that floods valid entries](flood-limits.md)
- [Write order, own registers and rekeys in the replica](replica-writes.md)
- [Version links](version-links.md)
- [The reference index on real daemons](reference-index.md)

## Members and keys

- [Unattended enrolment](enrolment.md)
- [Key epochs](key-epochs.md)
- [Joining a group, and rejoining it with an empty database](joining-and-recovery.md)
- [Ending tokens, comparing names, and keeping the root key offline](tokens-names-and-root-key.md)
- [Keys at rest](keys-at-rest.md)
- [Projects](projects.md)
- [Requests to sharers](project-requests.md)
- [The files of a member who has left](leavers.md)
- [What a removal does to the entries that it does not name](removal.md)
- [What an admin's decision covers](removal-decisions.md)
- [What an unconfirmed entry may do to a file](unconfirmed-files.md)
- [Rescue, the checks of `remove`, and key holders](rescue-and-removal-checks.md)

## Durability

- [When a share is saved, and when a pin may end](receipts-and-pins.md)
- [Where copies go, and who replaces them](placement-and-repair.md)
- [Repair from facts, with slack](repair-from-facts.md)
- [Save nearby, spread once](save-nearby.md)
- [Saving during a crowd](saving-during-a-crowd.md)
- [Bounded rereads](bounded-rereads.md)
- [Silent machines, and machines that change their names](silent-machines.md)
- [Costs that follow the change](catalog-costs.md)
- [One ledger for space](space.md)
- [Volumes that free blocks late](delayed-frees.md)

## The daemon and its interfaces

- [The structure of the daemon](daemon-structure.md)
- [Devices find their own addresses](addresses.md)
- [Driving the replica inside the daemon](control-driver.md)
- [The local API and the job queue](local-api.md)
- [Subscriptions, watches and the audit record](subscriptions-and-watches.md)
- [Trees](trees.md)
- [Versions, and the group's health](versions-and-fleet-health.md)
- [Names and health of 2,000 devices](device-health.md)
- [Sending a cut by name, and knowing who has it](delivery-by-name.md)
- [The web page in states other than the normal one](web-page.md)
- [Formats, packaging and platforms of the first release](release-formats-and-platforms.md)
- [Review before the first release](release-review.md)

## Measuring and testing

- [Baseline](baseline.md)
- [Figures of earlier releases](earlier-figures.md)
- [Emulating delay, loss and slow disks in the benchmarks](benchmark-harness.md)
- [Measuring a crowd on a working day](working-day-benchmarks.md)
- [Separate machines](separate-machines.md)
- [The crowd simulator's network model](crowd-simulator.md)
- [The cost of one event in the swarm, and a simulated studio of 2,000 machines](swarm-event-cost.md)
- [A simulated year](simulated-year.md)
- [The simulators' oracles could not see some bugs](simulator-exemptions.md)
- [Fault testing of real daemons](fault-testing.md)
- [The final check](final-check.md)
- [The fault test's checker could not see some bugs](fault-test-exemptions.md)
- [The stages of CI](ci-stages.md)
- [Faults and their tests at `8964bde`](test-coverage.md)
- [Planted bugs](planted-bugs.md)
- [A second reading of the tests that the fixes changed](second-reading-of-tests.md)

## Patches

Designs that are not in the product. Each applies to the code of its time, and its entry has the figures.

| Patch | Design | Entry |
|---|---|---|
| [cold-lanes-and-busy-answers](cold-lanes-and-busy-answers.patch) | Larger upload windows for cold lanes, and no search for a piece when the answer is `Busy` | [source-flight-limit](source-flight-limit.md) |
| [deferred-share](deferred-share.patch) | A cap on the part of a fast fetcher's window that deferred peers get | [source-flight-limit](source-flight-limit.md) |
| [heal-during-a-crowd-postponed-moves](heal-during-a-crowd-postponed-moves.patch) | No move of a pin for 20 s after a backlog | [heal-during-a-crowd](heal-during-a-crowd.md) |
| [lagging-importers](lagging-importers.patch) | Plain offers for an importer that lags | [source-flight-limit](source-flight-limit.md) |
| [lane-threads-adaptive](lane-threads-adaptive.patch) | Lanes that move between threads with their load | [lane-threads](lane-threads.md) |
| [leavers-simulator](leavers-simulator.patch) | More removals of members in the fault simulator | [leavers](leavers.md) |
| [piece-path-eviction](piece-path-eviction.patch) | Evicting a sealed copy from the page cache behind the transfer | [piece-path](piece-path.md) |
| [piece-path-switches](piece-path-switches.patch) | The piece path's options as environment variables | [piece-path](piece-path.md) |
| [playback-flight-limit](playback-flight-limit.patch) | A separate limit on the pieces in flight beside a player | [playback](playback.md) |
| [playback-next-pieces](playback-next-pieces.patch) | A player that claims pieces beyond its window | [playback](playback.md) |
| [save-nearby-crowd-sim](save-nearby-crowd-sim.patch) | A near replica and a later copy in the crowd simulator | [save-nearby](save-nearby.md) |
| [site-link-budget-short-queues](site-link-budget-short-queues.patch) | Two further attempts for a full site link | [site-link-budget](site-link-budget.md) |
| [unreachable-devices](unreachable-devices.patch) | Variants of the roles beside devices that accept no connection | [unreachable-devices](unreachable-devices.md) |
| [wakeups-polling](wakeups-polling.patch) | Polling at a fixed interval, and the other switches of that experiment | [wakeups](wakeups.md) |
| [zone-relays](zone-relays.patch) | Relays in large zones | [zone-repair](zone-repair.md) |

## Bugs

One file for each bug, with its cause, its fix and its test, by area:
[admission](bugs/admission), [durability](bugs/durability), [keys](bugs/keys), [leavers](bugs/leavers), [log](bugs/log), [mhl](bugs/mhl), [network](bugs/network), [operations](bugs/operations), [outputs](bugs/outputs), [playback](bugs/playback), [projects](bugs/projects), [readiness](bugs/readiness), [removal](bugs/removal), [restores](bugs/restores), [retention](bugs/retention), [subscriptions](bugs/subscriptions), [swarm](bugs/swarm), [versions](bugs/versions), [volumes](bugs/volumes), [watches](bugs/watches), [web-page](bugs/web-page).
