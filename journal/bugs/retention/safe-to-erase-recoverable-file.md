# The holders of a recoverable file were called safe to erase

Found by the tests of the operator's tools.

## How it showed

Two storage devices were replaced without `drain` within the grace period of a retraction. Both were safe to erase, and
`recover` then exited 6.

## Cause

Repair, the check of `remove` and the verdict each skipped validly retracted files.

## Fix

Each pin records the file's other pins when it is retracted. If one of those devices is removed or overdue, or this
device drains, it uploads its copy with the entries and the remaining time (`recovery/replication.rs`). A drain ends the
pin only after two other machines have reread their copies. `drain`, `remove` and the verdict on erasure count such
pins.

## Test

`retired_holders_hand_over_a_retracted_file_with_its_remaining_time` and
`last_holder_of_a_retracted_file_is_neither_drained_nor_removed_nor_safe_to_erase`.

## Cost

`drain` also moves a week of retracted files, one at a time, and needs two other machines with room for each.
