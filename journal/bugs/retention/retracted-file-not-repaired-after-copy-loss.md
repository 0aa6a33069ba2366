# A retracted file was not repaired when a running holder lost its copy

Found by reading, during work on the repair of retracted files.

## How it showed

A damaged or deleted copy stayed so for the rest of the grace period, and one more fault lost the file.

## Cause

The swarm does not serve retracted files, so the holder could not fetch it again, and the other holder repaired only
after a removal or an absence.

## Fix

The holder sends `ReportLoss` to another holder, which confirms or places a second pin before it answers. The report is
repeated until then, so neither side stores anything for it.

## Other attempts and what remains

Polling the other holders, or watching their announcements, was rejected. Neither tells a loss from the end of a shorter
grace period, so a storage device with a long period would upload every expired file again. A holder that loses its
database together with its copy reports nothing.

## Test

`retracted_file_is_repaired_when_a_running_holder_loses_its_copy`.

## Cost

A new request, which earlier releases refuse.
