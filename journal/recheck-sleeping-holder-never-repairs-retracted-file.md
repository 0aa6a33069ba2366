# A holder that slept through a retraction never repaired the file

Found by the tester who rechecked these fixes.

## How it showed

The file stayed at one copy after its other holder was lost.

## Cause

The first fix of known-drain-drops-recoverable-pins.md repaired only when a recorded holder left. A late holder records
none, because the others have withdrawn their pins from the log.

## Fix

A pin that knows of no other holder places one. The exception is a device that has retracted its own share, so that a
cancelled share is not copied afterwards.

## Test

`holder_that_slept_through_the_retraction_places_a_second_pin`.

## Cost

A holder that slept through a retraction may place a third pin.
