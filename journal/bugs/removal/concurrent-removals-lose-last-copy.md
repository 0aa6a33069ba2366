# Overlapping removals removed every copy

Found by the tests of the log.

## How it showed

Two `remove` commands for the two holders of a file ran at the same time, on one admin's device or on two. Both exited
0.

## Cause

Each check counted the other command's target, and nothing held a confirmation until the commit.

## Fix

One device plans, checks and commits one unforced removal at a time. Across admins, a removal is announced to its
targets and the admins, and then to the devices on which it relies for copies, keys or a member's last device. Each
reply lists the targets of other admins, and the check is repeated without those (`control/pending_removals.rs`).

## Other attempts and what remains

A single announcement after the check was considered first. It lets a cycle of three removals pass. For admins
on opposite sides of a partition, see bugs/removal/partitioned-admins-remove-both-holders.md.

## Test

`overlapping_removals_keep_a_copy`.

## Cost

A sleeping target or admin's device adds up to 6 s to `remove`. Two admins' commands can both be refused.
