# Measuring a crowd on a working day

## Problem

Release 0.1.0 reaches a p99 of 1.116 with 800 equal, idle nodes on scaled links. In a single run on 55 gigabit machines with three
other shares, its last machine needed 1.56 times its bound, and the target is 1.17. No benchmark in the repository had that traffic.

## The question for separate machines

At 1 Gbit/s with round trips of 15 to 230 ms, why do machines that also share or hold another file, and some whole sites, fall
behind, and does a change to the scheduler end that? The suspects are TCP's windows, the queues of a link that is full in both
directions, disks and CPU time. One host scales the links down 100 to 300 times, which removes all four, and its delay emulator
[stops at about 100 Mbit/s](benchmark-harness.md#delay-and-loss). The simulator was [optimistic on such links](separate-machines.md#results)
and needs real traces. Thirteen machines in four sites are the fewest that have all nine roles and some bystanders. Whether the result
holds when a site has 24 machines and the sharer serves five other sites needs 55.
