# `remove` missed a stopped holder's retracted file that the admin's device never listed

Found by a test of an earlier suspicion.

## How it showed

The admin's device was off while a file was shared and retracted. It later removed the last holder, which was off,
without `--force`.

## Cause

The check took the IDs of retracted files from its audit record. The log has only a hash of each announced pin.

## Fix

For a target without an inventory, the check collects the hashes that neither the log nor the audit record explains. It
asks the group for recoverable pins until it has their IDs, and then needs a confirmation for each. A hash that no other
device knows refuses the removal.

## Other attempts and what remains

The time of such a retraction is unknown. Without a bound, a new admin could never remove a long-dead laptop that had
announced one such pin. The hashes therefore count for one grace period after the target's last message. By then the
other holder has replaced the overdue one.

## Test

The script, which fails without the fix, and its control.
`last_holder_of_a_retracted_file_that_the_admin_never_listed_is_not_removed_while_it_is_off`.

## Cost

Such a removal reads the audit record and can ask every device.
