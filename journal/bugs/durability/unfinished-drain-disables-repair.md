# An unfinished drain disabled the repair of a retracted file

Found by the tests of the first fixes.

## How it showed

A draining holder died after the first upload of its handover. It was removed, and nothing was repaired.

## Cause

That upload replaced the receiver's list of other holders with an empty one, which started no repair.

## Fix

The first upload lists the draining device. Only the last request of the handover drops it.

## Other attempts and what remains

The first fix only treated an empty list as a reason to repair. By reading, it missed a receiver that is the sharer, as
in the script.

## Test

`tests/scenarios/retention/repair_continues_after_unfinished_drain.py`.

## Cost

None.
