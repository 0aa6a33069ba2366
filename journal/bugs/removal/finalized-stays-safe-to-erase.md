# A finalized machine stayed safe to erase

Found by a test of an earlier suspicion.

## How it showed

After a later `remove` had finalized a machine, both current holders of its file were lost. It stayed safe to erase
until the admin's daemon restarted.

## Cause

Finalization drops a device's holdings from the log, so its set of dependent files was only allowed to shrink.

## Fix

The admin's daemon keeps the machine's own list of copies, and evaluates all of it for each verdict.

## Test

`finalized_machine_is_safe_to_erase_only_while_two_others_confirm_its_file`.

## Cost

The lists take memory on an admin's device until it restarts.
