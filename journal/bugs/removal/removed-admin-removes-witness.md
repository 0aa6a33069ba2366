# An admin that is being removed removes the other holder

Found by the developer of `bugs/readiness/partitioned-admins-both-count-a-majority.md`, by reading.

## How it showed

In a partition, one admin removed the other, relying on a member's copy. The other admin removed that member, relying on
its own copy. Both commands exited 0, and the file could not be fetched after the partition.

## Cause

A removal that relies only on its own device needs no majority, and neither does one that all remaining admins have
heard of.

## Fix

Not fixed. The removal of the member is unconfirmed after the partition, so `reject` brings it and the file back unless
its machine was erased.

## Other attempts and what remains

To the first admin, the partition looks like a dead founder. To the second, it looks like a dead member and a sleeping
admin. Both removals work today, and a rule that stops one of them in the partition also stops it there.

## Test

The script `tests/scenarios/removal/xfail_admins_removing_each_other_keep_one_holder.py`, which is expected to fail.
