# An admin that is being removed removes the other holder

Found by reading, during the fix of `bugs/readiness/partitioned-admins-both-count-a-majority.md`.

## How it showed

In a partition, one admin removed the other, relying on a member's copy. The other admin removed that member, relying on
its own copy. Both commands exited 0, and the file could not be fetched after the partition.

## Cause

A removal that relies only on its own device needs no majority, and neither does one that all remaining admins have
heard of.

## Fix

Each removal now needs [a quorum](ready-minority-removes-last-holders.md), which stops one side of this partition. Both sides can still have one, such as
most devices and most storage devices. A removal that lacks a majority of admins, because only its targets are missing, therefore also needs the silent
devices to be no quorum. The targets then cannot pass their own check.

## Wrong guess

At first no rule seemed able to stop one removal without stopping the removal of a dead founder. The rule counted only admins. The other devices
show the difference: beside a dead founder they answer.

## Cost

The only other admin cannot remove a dead founder without `--force` while a quorum sleeps.

## Test

`tests/scenarios/removal/admins_removing_each_other_keep_one_holder.py`, and `two_quorums_keep_one_holder.py`, in which both removals
succeeded at `8964bde`.
