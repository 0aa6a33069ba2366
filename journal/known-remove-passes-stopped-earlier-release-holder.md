# `remove` takes a retracted file's last copy from a stopped device of an earlier release

Found by the developer of `operator2-remove-passes-earlier-release-holder.md`, by reading.

## How it showed

The last holder ran `62e5c46` and was off. `remove` exited 0 without `--force`, and `recover` failed.

## Cause

That release withdraws the announcement of a pin at its retraction, so nothing in the group shows the copy.

## Fix

Not fixed. It ends with the upgrade of the holder.

## Other attempts and what remains

Checking every recent retraction would refuse removals for files that have expired everywhere, or were never saved.

## Test

The script in `tests/reproductions/open`, which is expected to fail. It needs the binary of `62e5c46`.
