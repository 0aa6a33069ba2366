# `remove` takes a retracted file's last copy from a stopped device of an earlier release

Found by reading, during the fix of `bugs/removal/remove-passes-earlier-release-holder.md`.

## How it showed

The last holder ran `62e5c46` and was off. `remove` exited 0 without `--force`, and `recover` failed.

## Cause

That release withdraws the announcement of a pin at its retraction, so nothing in the group shows the copy.

## Fix

Not fixed. It ends with the upgrade of the holder.

## Other attempts and what remains

Checking every recent retraction would refuse removals for files that have expired everywhere, or were never saved.

No check can be right in general. Take an admin's device that was off, or not yet upgraded, at the retraction. In one
history the stopped target pinned the file, and in another a different stopped device did. Both have replaced their holdings
since, and the log keeps only the latest ones, so every running device has the same evidence in both. A check that refuses
the first removal also refuses the second, which loses nothing and works today.

An upgraded admin's device that runs at the retraction could record who had pins. That was designed and not built. The
withdrawal follows the retraction without a delay in a small group, and gossip has no order, so the record can be empty although
a pin exists. It would also add a stored format that is useless once the holders are upgraded.

## Test

The script `tests/scenarios/upgrades/xfail_remove_refuses_stopped_last_holder_on_earlier_release.py`, which is expected to fail. It needs the binary of `62e5c46`.
