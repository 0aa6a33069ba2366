# Two admins on opposite sides of a partition removed both holders

Found by reading, during the fix of bugs/removal/concurrent-removals-lose-last-copy.md.

## How it showed

Each admin removed the holder on the other side, and relied on the one on its own side. Both commands exited 0.

## Cause

The announcements of overlapping removals need a device that answers both admins.

## Fix

If a target sends no inventory, and the check relies on another device than the admin's own, a majority of the admins'
devices must answer and receive the announcement. The device with the shortest admission chain, normally the founder's,
decides a tie. Two majorities have a device in common.

## Other attempts and what remains

No rule without that cost exists: to one side, a partition looks like a dead target and a sleeping admin. Two admins
that remove each other, or that disagree about who is an admin, can still count different majorities.

## Test

`admins_that_cannot_reach_each_other_do_not_both_remove_a_holder`.

## Cost

A device that is off cannot be removed without `--force` while most devices of admins are off too. A group with one
admin's device is not affected.
