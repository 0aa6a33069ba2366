# Overlapping removals removed the last key holders or devices

Found by a test of an earlier suspicion.

## How it showed

Two overlapping commands removed a file's last two key holders, or a member's last two devices.

## Cause

The race of bugs/removal/concurrent-removals-lose-last-copy.md. The check for a member's last device ran even earlier, during
planning.

## Fix

One device plans, checks and commits one unforced removal at a time. Across admins, a removal is announced to its
targets and the admins, and then to the devices on which it relies for copies, keys or a member's last device. Each
reply lists the targets of other admins, and the check is repeated without those (`control/pending_removals.rs`).

## Test

`overlapping_removals_of_two_admins_keep_a_device_of_the_member`, and `overlapping_removals_keep_a_copy` for the shared
cause.

## Cost

A sleeping target or admin's device adds up to 6 s to `remove`. Two admins' commands can both be refused.
