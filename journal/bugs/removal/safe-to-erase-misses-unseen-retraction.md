# A removed machine that missed a retraction was safe to erase with the last copy

Found by a test of the operator's tools.

## How it showed

A holder was off while its file was retracted and it was removed. The other holder's disk failed. The machine then
reported its pin, and was called safe to erase.

## Cause

A removed device receives no entries, so it reported the pin without a remaining grace period. The verdict took that for
a file that the group does not need, and so did `remove` for a running target that lagged.

## Fix

Such a pin counts if the admin's audit record has the retraction within the last `grace_period`. The daemon keeps those
retractions in memory, and rereads only the last segment of the record.

## Other attempts and what remains

Counting every such pin would keep a machine unsafe to erase for good once the file has expired. A retraction that the
admin's device has no record of is therefore still missed.

## Test

`removed_holder_that_missed_the_retraction_is_not_safe_to_erase`.

## Cost

The first such verdict, or the first `remove`, after a start reads the whole audit record.
