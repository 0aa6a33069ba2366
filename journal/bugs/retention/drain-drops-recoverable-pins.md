# Retiring its holders lost a recoverable file

Found by a test of a documented limit.

## How it showed

Both holders of a retracted file were drained, removed and erased by the guide. `recover` then exited 6, with nearly
seven days remaining.

## Cause

A retraction compacts the share and its holdings, so the handover, the check of `remove` and the verdict did not see the
file.

## Fix

Each pin records the file's other pins when it is retracted. If one of those devices is removed or overdue, or this
device drains, it uploads its copy with the entries and the remaining time (`recovery/replication.rs`). A drain ends the
pin only after two other machines have reread their copies. `drain`, `remove` and the verdict on erasure count such
pins.

## Other attempts and what remains

Periodic surveys for the other holders were rejected, because each would dial up to 2,000 devices. A removed device does
not upload retracted files, because a thief could fill stores with forged ones. The simulators do not run this repair.

## Test

`retired_holders_hand_over_a_retracted_file_with_its_remaining_time` and
`last_holder_of_a_retracted_file_is_neither_drained_nor_removed_nor_safe_to_erase`.

## Cost

`drain` also moves a week of retracted files, one at a time, and needs two other machines with room for each.
