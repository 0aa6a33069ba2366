# The structure of the daemon

## Problem

At `8964bde`, every feature of the daemon was a method of one handle, `Control`, and every piece of state was a field of it. Any module could
lock the replica and change it through the guard, and one did, without waking the driver. Requests to other devices had no common type, so each
handler checked access and each caller wrote its own fan-out. Projects, gateways, delivery reports and a mount would all have landed in the same place.

The constraint: no encoding on the wire or on disk changes, and the tests pass with their assertions unchanged.

## Counts

| | `8964bde` | After |
|---|---|---|
| Methods of the largest type | 148 in 25 files (`Control`) | 42 in 6 files (`ReplicaHandle`). Then `Transfers` 38, `Copies` 32, `Catalog` 26 |
| Mutexes of one type | 19 | 4 (`ReplicaHandle`), 5 (`Copies`) |
| Lines that take the replica's mutex | 219 in 69 files, each with a mutable guard | 6 in 2 files. 218 calls pass a closure that gets `&Replica` or `&Log` |
| Static locks with protocol state | 5 | 0 |
| Largest import cycle | 38 files across the crate | 13 files, all inside `transfer/`. None crosses a module |
| Request paths | 6 | 5: control, swarm, guest, stream, callback |
| Handlers that check access themselves | All 11 | 4 requests declare it. The 7 that anyone may send limit their answers themselves |
| Surveys | 7 `impl Survey`, and 6 other fan-outs | One `Survey`. 3 other fan-outs remain, see below |
| Checks of a received piece (I7) | 3 | 1 |
| Modules that read a name or a tag from the log | 16 files | `catalog/` |
| Modules that read the identity's ctime | 4 | 1 |
| Restore detectors | 7 | 1 for the directory, and the 2 kinds of marker files |
| Bare `tokio::spawn`s of long-running tasks at the start | 24 | 0 |

The number of reads of the replica did not fall. What changed is that none can write, hold the lock across an await, or keep it by accident.
The replacement of `Control` added about 1,100 lines, where a first estimate was 500 fewer: constructors, imports and one type for each request cost more than the merged mechanisms saved.

## Behaviour

The commit that replaced `Control` (`f61e131`) against its parent, with `bench.flash_crowd` and `bench.heal --partition-s 40` at `--scale small` (36 daemons) and seed 1.
Each ran once, on 6 cores of a busy host, so this rules out a large regression and no small one.

| | Before | After |
|---|---|---|
| Crowd, median and 99th percentile over the bound | 1.11, 1.15 | 1.12, 1.18 |
| `saved` over the bound | 1.12 | 1.14 |
| CPU time of all daemons in the crowd | 27 s | 30 s |
| Heal, median and last node | 3.6 s, 6.6 s | 3.4 s, 3.6 s |

## Decisions

**Components are handles with their dependencies as fields.** Each is `Clone`, and keeps its own state behind one `Arc`. `Arc<Component>` was the
alternative; it makes every method that spawns take `self: &Arc<Self>`, and so its callers. A function takes the narrowest component that suffices. Only the
API and `daemon/components.rs` see most of them.

**The replica's clock, machine ID and pending commands are under the replica's mutex.** Each had a mutex of its own that was nearly always taken with it.

**A survey is pulled, and is no `Stream`.** The first design had `query_devices(ids, build_request) -> impl Stream`. Five of the seven surveys decide what to ask
from the answers so far, so the closure and the consumer would both borrow that state. `Survey::receive_answer` takes the closure on each call instead. The state
became local variables of one loop, and seven structs with their trait impls went away. `query_devices` is the variant that needs every answer. It starts 64
requests at once, as the fan-outs that it replaced did, because at one request every 10 ms a probe of 800 seeders could take 8 s.

**Access is declared with the request, and checked by the router.** The daemon refuses to start if a request has no handler. The first design had a fourth level for
removed devices. The one request that needs it answers other senders with "no further pages" instead of an error, so it stayed in the handler. Refusals keep
their texts, and that of `QueryCopies` keeps its odd record type.

**`RpcError` has no `Unsupported`.** An earlier release refuses an unknown request with an ordinary error, and only the text differs. Both are `Refused`, which a caller can tell from silence.

**The catalog's readers take `&Replica`.** Callers read a name together with other state, and splitting such a read would add a race. `find_file(replica, id)` fits into their
closure, and has the keys that a sealed name will need. A clippy lint refuses the log's own accessors elsewhere; it caught a new use within minutes.

**`sharing` is below `transfer`,** not above it as planned, because sealing begins and ends the share. The decryption of a retracted file stayed in `transfer`, whose staging it uses. Only
its request type moved down, to `rpc`.

**One restore generation, but the markers stay.** `detect_restore` runs once and returns the generation with two findings. Every stored record keeps its encoding. The store's
volume record reads the generation before that call: a restore of only the database advances it, and the check would then accept another drive. The markers of tokens and watches
have a ctime each, which is part of their stored state, and also show a restore of single files.

**The layer test reads the source as text.** A parser would be exact, but the paths of this crate have few forms, and the test checks each. It found two imports
that the planned order had wrong: `config` and `data_directory` use limits of `transport`.

**Wire version 1 is no longer inferred** from the log or by a second request. A handshake still reports it. The cost: `remove` no longer fails while such a device
exists, although it keeps giving keys to the removed member. `doctor` lists it as outdated or of unknown version, and the changelog has the upgrade step. Two end-to-end tests and one
unit test lost their assertions about that detection.

**Terms.** A *receipt* is a holder's signed statement; the times from the audit record are *arrivals*. A *recovery* reads a retracted file. A *relay* forwards a stripe; an author now *submits* its
entries to other sites, and other devices *forward* them. The vectors keep the labels `Relay` and `RelayReply`.

## Method, and what went wrong

The work was three scripted rewrites: the moves, guards to closures, and `control.method()` to the component that owns the method. The last one inferred each function's
parameter from the methods that it and its callees use. When other changes had touched ten of the same files, running the script again was quicker than resolving the conflicts.

- Wrapping the rest of a block into a closure extended one critical section past a `drop(replica)`. The compiler accepted it, and only a lint on dropping a reference showed it.
- Unit variants that became newtype variants kept their bytes, but not their JSON form in the wire vectors. The message macro now supports both.
- The moves alone left the cycle intact, as predicted. It ended when the fields left `Control`, except for one import of rule checks by `config`.

## What remains

- The cycle inside `transfer/`, around the engine and its sessions. `Transfers` has `impl` blocks in 13 files, and is the next type to split.
- Three fan-outs do not use `Survey`: the fetcher count, which uses swarm messages; `doctor`'s probes of a few devices of each site; and the inventories of a removal's targets. A removed
  device's polls for its reinstatement are periodic, and have their own loop.
- Some names reach the daemon through `reelswarm-proto` and `reelswarm-log`: those of recoverable files, of files at risk, and the resolution of a selector. Sealed names have to cover these too.
- Repeat the runs above on an idle host, to tell whether the 3 s of CPU time are noise.
- Removal checks still run only in the daemon, and no simulator covers them.
- `Removals`, `Retention` and `Witnesses` are passed to free functions more often than they have methods.
