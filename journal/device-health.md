# Names and health of 2,000 devices, with no server

## Problem

With five of 31 machines down, an admin's `doctor` said `ok`, and named another three in each run, because it dialed a random sample. Devices had only IDs.

## Names

A name must be known while its device is off, so it is in the log.

| Option | Cost |
|---|---|
| A pseudo-address in `DeviceInfo` | Compacted, and no new kind. But earlier releases print it as an address, resolve it at every dial, and report that as the reason why a device is down |
| A reserved `Holdings` slot | Compacted, but every release that reasons about the holdings of unknown files would need an audit |
| **A `DeviceName` entry** | Never compacted, and earlier releases ask for an upgrade from the first upgraded device on |

The host name is published only while the device has no name, since a Mac's changes with its network. The first version set the name after `Replica::new`, which has already published for a group of one, so the founder
stayed unnamed until its next start.

## Health

Heartbeats in the log break I5, and gossiping them costs idle traffic. So a device asks only while a client asks it. The report is appended to `QueryHealth`, so one request serves both releases. It has fixed texts and counts:
the errors of rules and jobs name paths and project files. The storage problem that admins already received had a path, and lost it.

An earlier release is `unhealthy`, because nothing shows that its rules work. Unreachable devices are a warning of `doctor` and of the metric, but not of `status`, whose banner would never go away.

## The sweep

A `Survey` starts one request every 10 ms and waits 6 s for a sleeping device: 26 s for 2,000. A sweep ends when the remaining devices have been silent for 1.1 s, or twice the slowest answer. Their requests continue, and a late
answer lengthens the next sweep. An earlier answer never counts, so a device that was just paused is `unreachable`.

The first sweep started 2,000 requests a second whatever the link. By arithmetic, that queues seconds of handshakes on a home uplink, which then time out as `unreachable`. It now has a window that grows with each answer and shrinks with each
that took over 1 s. A request leaves the window after twice the usual answer time, or sleeping devices would fill it.

`bench.fleet`, 300 daemons on 32 cores, three runs of three queries, with all handshakes in one task:

| Query | Seconds |
|---|---|
| `devices`, at 800 Mbit/s and at 8 Mbit/s | 0.35 to 0.37 at both |
| `devices`, with 30% dropping every packet | 1.45 to 1.51 |
| `delivery` on the sharer; with 30% asleep | 0.08 to 0.09; 1.18 |
| The first `delivery` on the admin | 0.36 to 0.38 |

The median device sent 0.44 kB/s before the queries and crowds, and 0.49 to 0.62 kB/s 14 s after them. `bench.idle` had 0.49 to 0.76 before this change. Idle processor time was 0.26% before the crowds and 0.73% after them.
That rise ends by itself. In 10 debug daemons, measured in windows of 10 s on a busy host, it was 0.7 to 0.9% before a crowd, 1.1 to 1.7% about 20 s after it, and 0.5 to 1.3% from 30 s to 140 s after it. We did not identify the work.

Equal times at both rates suggested that the asking device's processor was the limit, at 1.2 ms a handshake. That would be 2.3 s for 1,000 devices with sleepers, so each request is now a task of its own. Its gain is not measured on an idle host, and the figures above predate it.

## What remains

- `last_seen_at` is this device's own latest handshake with the other, so it is null on a new admin's machine for a device that is off.
- Scrapes of the metrics ask 32 devices every 30 s, so in a group of 2,000 a dead workstation can take half an hour to appear.
- A device whose store hangs answers after 4 s, so the first `devices` calls it `unreachable`, and the second `unhealthy`.
- Over 1,000 sleeping devices exhaust the pending requests, and the sweep then waits for their timeouts.
- The page shows the first 100 matches of its filter.
