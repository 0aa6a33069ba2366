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

## Question

The first decision was to use no cluster. A review then pointed out that every real crowd had used pieces of at most 32 KiB,
which never travel on lanes, while every piece of a 60 GB file does. Does a crowd with large pieces, gigabit links, delay and a
disk for each machine stay near its bound, and does the simulator predict it? One host has neither the cores nor the disks.
