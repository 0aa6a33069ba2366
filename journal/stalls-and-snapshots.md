# Stalls, and the replica's lock on the data path

## Problem

The transport and the transfer engine share one thread, and asked the replica for sites, addresses, holders and the right to serve,
under its mutex: on every tick, and for every link every 4 s. A long query or a bulk load therefore stopped every piece. If that
lasted 3 s, the engine took it for a sleep and closed all links. With stalls of 3.5 s and 0.5 s between them, a fetch never advanced.

## Reading the log

Only the last option was built.

| Option | Verdict |
|---|---|
| A reader-writer lock | A bulk load is a writer |
| `try_lock`, and else the last answer | A busy replica leaves the answer stale for as long as it is busy, also about a removed device |
| One snapshot of everything | Holders change hundreds of times a second in a crowd, and there are a million of them |
| **A snapshot of the devices, and a query on another thread for the open files** | Chosen. The driver rebuilds `GroupView` when a device changes. The engine asks for holders at most once a tick, and only after a change |

## Telling a stall from a sleep

After a stall the kernel has kept every connection alive. After a sleep, the peers' retransmissions have backed off, and only new connections help.

| Option | Verdict |
|---|---|
| Never close | A sleep of 15 s can cost as much again |
| Compare the wall clock with the monotonic one | Right for a laptop. A paused virtual machine loses its network with both clocks running |
| Ping each link | The primary connection does not back off, so it answers while its lanes are stuck |
| **Close the links only if, from 0.5 to 1 s after the gap, they carry less than an eighth of their earlier traffic** | Chosen. A further gap restarts the measurement, so repeated stalls close nothing |

Neither change was timed by itself.
