# Versions, and the group's health

## Problem

Three faults of `3583b36`, all seen on real daemons, had one cause: no device knew anything about another one's build or disk.

- Its handshake refused any version below its own. An admin who upgraded first and then removed a member got exit 0, and the member
  kept reading what 0.1.0 devices shared. Both halves said `ready`, and both builds printed `0.1.0`.
- Its command line sent `share` to a 0.1.0 daemon, failed to decode the reply and exited 1, with the file published.
- With full, dead or read-only storage devices, an admin's `doctor` said ok.

## What `3583b36` tolerates

It cannot be changed any more, so its decoders define the stable protocol. [The table](../docs/protocol.md#versions) comes from reading
them. Two cases are easy to get wrong:

- A new variant of a nested enum, such as `Refusal`, does not degrade to an unknown value. The whole reply is lost, and the requester
  waits for its timeout. Detail therefore goes into an appended field beside an existing variant.
- An entry of an unknown kind is stored for good. If a later build compacted it, the two sets would never have equal roots (reasoned).

| Option | Verdict |
|---|---|
| Negotiate a version for each link, and gate each message on it | Not built. The state machines send before a link exists, and unknown messages are ignored anyway |
| `Option<T>` as the last field | postcard fails at the end of the input, so this build could not read the earlier messages |
| `Appended<T>`: no bytes for `None`, and `None` for a failed decoding | Chosen. Existing vectors are unchanged |
| Give 0.1.0 a link again, so that removals reach it | Not built. It is a second protocol to keep, and its fold gives later entries another meaning |

`WIRE_VERSION` rose to 3 and is only a label. `STABLE_WIRE_VERSION` is what the handshake requires, and stays 2.

## Which devices run 0.1.0

Dialing finds only those that are awake, and a sleeping laptop shares to the removed member when it wakes. A version register in the log
would cost 2,000 entries for each release, and 0.1.0 would not write it either. But the absence of an entry is evidence too: every build
since `3583b36` writes `Machine` in the same batch as `DeviceInfo`, so a device with only the latter has never run a later build in the group.

That rule alone would name every contact of a new device, because contacts carry only `DeviceInfo` (reasoned). It applies
only once the log has the device's own `DeviceInfo`, which is published after a reconciliation. A handshake or an answer overrides it.

`remove` stores the removal first and exits 1 afterwards. Refusing it would leave a stolen machine in the upgraded part as well.

Not covered: a device that 0.1.0 admits after the split is unknown here, although its inviter is named.

## The command line

A header that the daemon checks cannot work, because the daemons in question ignore it. A version file in the data directory outlives the
daemon that wrote it. The client therefore asks `GET /v1/version` on the connection of each request, and takes a 404 for 0.1.0.

## Health reports

| Option | Verdict |
|---|---|
| A capacity register in the log | Changes with every pin, against I5, and `3583b36` would keep every version |
| Fields in probes or pings | Reach only neighbours, and cost every idle node |
| Admins poll in the background | Idle traffic for a result that only a client can display |
| Ask while a client asks | Chosen. `status`, the page and the metrics start a rate-limited refresh |

Bytes on the loopback interface of a network namespace in 62 s, with one admin and four storage devices; debug builds, one run each:

| Build | Idle | With `status` on the admin every 5.1 s |
|---|---|---|
| `3583b36` | 135,121 | 134,241 |
| This design | 133,159 | 216,797 |

That is 1.7 kB for each device and refresh, both directions together. No group of more than five devices was measured. The 26 s of an
admin's `doctor` among 2,000 sleeping devices is computed: one dial every 10 ms, and a timeout of 6 s.

A machine that is switched off refuses nothing, so its request takes the whole timeout. Waiting would make `status` take 6 s, and a short
timeout would raise alarms on a congested link. `status` instead names the device as not having answered yet after 0.8 s, and it becomes
a warning at the timeout.

**Absorbing a loss.** Comparing the largest device's pins with the others' free space is wrong in the usual case of two storage devices:
the second one already has every file, so its space is useless. Each device therefore counts only up to the bytes that it lacks, and files with
a spare pin need no replacement. The result is an upper bound, since it ignores that files are indivisible and that daemons can share a disk.

**Safe to erase.** The plan was to check the files in the removed device's holdings. A removal with the root key finalizes the device
and drops those holdings, so such a device counts as holding every file. Requiring that no file at all lacks a copy would then never
succeed at 300 shares an hour, so the set is fixed when the removal is first seen and only shrinks. A file that is lost for good keeps
such a device unsafe, and after a restart earlier ones too. That is why this finding is no warning of `status`.
