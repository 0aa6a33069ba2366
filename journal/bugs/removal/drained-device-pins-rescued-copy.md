# A drained device took the upload of a removed one

Found by the tests of the operator's tools.

## How it showed

A drained storage device pinned the group's only copy, although another device had room.

## Cause

Removed devices try storage devices first, and the receiver ignored its drain.

## Fix

A draining device refuses the first offer of each file. The uploader then tries all others, and returns only if none
takes it.

## Other attempts and what remains

Refusing always would lose a last copy for which only the draining device has room.

At first the second offer waited for the next round, which made `damaged_copy_of_a_removed_device_is_never_seeded` time out.
It now follows in the same round.

## Test

`upload_skips_a_drained_device_while_another_has_room`.

## Cost

One more offer if only a draining device has room.
