# An unfinished drain disabled the repair of a retracted file

Found by the tester who rechecked these fixes.

## How it showed

A draining holder died after the first upload of its handover, and nothing was repaired.

## Cause

That upload replaced the receiver's list of other holders with an empty one, which started no repair.

## Fix

A pin that knows of no other holder places one. The exception is a device that has retracted its own share, so that a
cancelled share is not copied afterwards.

## Test

`holder_that_slept_through_the_retraction_places_a_second_pin`. It covers the shared cause.

## Cost

A holder that slept through a retraction may place a third pin.
