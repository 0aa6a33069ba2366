# `remove` took the last copy of a retracted file from a holder that was off

Found by the tests of the first fixes.

## How it showed

`remove` without `--force` exited 0, and `recover` failed for good.

## Cause

The check learned of such pins only from the target's inventory, and took silence for an empty one.

## Fix

Holders keep announcing their pins during the grace period. The check takes the
retractions of the last `grace_period` from the audit record, and needs a confirmation for each one whose pin the target
announces.

## Other attempts and what remains

Checking every recent retraction was rejected: an admin's laptop that learns of one late would refuse removals for files
that have expired everywhere. An upload by the removed device was rejected because a thief could forge retracted files
of its own.

The check still misses a file that the admin's device never listed, because the log has only short references to it, and
the pins of earlier releases. The target is then not reported as safe to erase.

## Test

`last_holder_of_a_retracted_file_is_not_removed_while_it_is_off`.
`retraction_frees_pins_and_cache_after_the_grace_period` required that the log list no holder after a retraction. It now
requires no seeder, exactly the two pins, and their withdrawal at the end of the period.

## Cost

The first removal after a start reads the audit record. One is refused while the other holders of such a file are off.
