# A holder that slept through a retraction never repaired the file

Found by the tests of the first fixes.

## How it showed

The file stayed at one copy after its other holder was lost and removed. The same held for a file that was retracted
before the upgrade.

## Cause

A holder repaired only when a recorded holder left. A late one recorded none, because the others had withdrawn their
pins from the log.

## Fix

Holders keep announcing their pins during the grace period, so a late holder records them. One that has recorded none
confirms or places a second pin. The exception is a sharer that knows of no other pin, so that a cancelled share is not
copied afterwards.

## Other attempts and what remains

The first fix was reverted for a test failure that it had not caused; see bugs/removal/erasure-verdict-counts-removed-holder.md.

## Test

`holder_that_slept_through_the_retraction_places_a_second_pin`.

## Cost

After the upgrade, each file in its grace period is reread or uploaded once or twice. The end of each such pin is one
more `Holdings` entry.
