# A removal counts the member's own new device as a remaining holder

Found by a test that tried to break an earlier fix.

## How it showed

An admin's device missed a member's new laptop, and caught up during `remove MEMBER`. The laptop confirmed the only other
copy of a file, and was removed too. The command exited 0.

## Cause

The devices to be removed were listed before the checks, but the removal covers every device that the member has when it is
signed.

## Fix

The last step of the checks refuses the removal if the member has a device that they did not cover.

## Cost

The admin repeats the command. A thief who keeps admitting devices has to be removed with `--force`.

## Test

`tests/scenarios/removal/does_not_count_new_device_of_target.py`.
