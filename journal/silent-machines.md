# Silent machines, and machines that change their names

The options below were reasoned, unless they have numbers.

## A dead workstation counted for 72 hours

The delay had to outlast a laptop's weekend, and applied to every machine without the storage role. Simulated years lost files to two failures that were 59 hours apart.

| Option | Verdict |
|---|---|
| A setting, or the presence of a battery | Nobody sets it on 2,000 machines, and a desktop that is switched off at night has no battery |
| Observers infer it from the silences | An observer that sleeps sees no outage either, and a report keeps only the latest contact |
| A field of `DeviceInfo` | Release `3583b36` rejects extra bytes in an entry |
| **The device declares it in its reports, after a week without an interruption of 2 hours** | Chosen. It is overdue after 6 hours. A week includes a weekend, so a machine that sleeps never qualifies |

A bit beside each silence would not merge, because a direct contact renews the silence without it. The time of the latest declaration merges by its maximum, and
a device that is heard 3 hours after that has stopped declaring. A docked laptop that is taken home after a week has its pins replaced once.

**Wrong guess:** that reports cross the whole group. Gossip neighbours are in one site, and only probes and pings had kept the silences of other sites short. In two simulated years a workstation
that had run for 100 days was still counted 33 hours after its death. About 100 devices now also ask another site in each interval. The first test had three nodes, which are all neighbours.

## False alarms

With 180 healthy daemons and a `storage_repair_delay` of 64 s, 21% of `status FILE` answers called a live holder unreachable, because the reports lagged by more than half of
the delay. More frequent reports only move the group size at which that occurs. A ping before every alarm would make 2,000 devices dial each sleeping laptop every night.
So a silence of 2 hours needs no ping, and a shorter one needs two. A replica test with 20 nodes and a delay of 6 s has no alarm, and has one within its first seconds under the old rule.
The 180 daemons were not run again.

## The host name

The machine ID includes the host name, because Linux machines that are cloned from one image share `/etc/machine-id`. It was computed at the start, so a daemon that started
after a rename differed from one that was running, and a share was saved on one machine.

| Option | Verdict |
|---|---|
| Omit the host name | Right on macOS, whose ID is in the hardware and whose name changes with the network. On Linux, all clones would be one copy |
| The boot ID, or a MAC address | A stopped daemon differs after each boot; adapters come and go. Both differ from a `3583b36` daemon on the same machine |
| Store the first ID | A daemon that first starts after the rename still differs |
| **Follow the name every second, and count no copy for 15 s after a change** | Chosen for Linux. Without the pause, the daemon that sees the change first saves the share before the other one follows, which the replica test shows |
