# Separate machines

## Problem

Every measurement ran on one host, in network namespaces. Does a question remain that only a cluster of virtual machines
can answer?

| Question | On one host | On the available cluster |
|---|---|---|
| Power loss on one machine while the others continue | The fault test drops one daemon's unsynced writes, hundreds of times in a run | The same fault, also emulated |
| Throughput under delay and loss | Real TCP at 100 Mbit/s, 100 ms and 0.1% loss | Delay and loss are also emulated |
| A crowd at 1 Gbit/s with delay | Only simulated | Its tunnels carry a few hundred Mbit/s per node at an MTU of 1,500, so a run would measure them |
| Real sleep, switches, network interfaces and macOS | Not tested | Not available |

## Decision

No cluster was used. The last two questions are open, and need physical machines at two sites.
