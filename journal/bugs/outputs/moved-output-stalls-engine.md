# Renaming a large output stalled other transfers

Found by the tests of files of real size.

## How it showed

While a 4 GiB output was copied to another path and renamed, unrelated playback stalled for 6 to 12 s.

## Cause

Each failed read queued an event, and each event cost the engine a pass over all pieces.

## Fix

A session has at most one such event in the queue.

## Test

`failed_reads_queue_one_event_until_the_engine_handles_it`.

## Cost

None.
