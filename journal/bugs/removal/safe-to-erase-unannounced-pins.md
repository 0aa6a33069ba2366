# A machine with an unannounced pin was called safe to erase

Found by the tests of the operator's tools.

## How it showed

A storage device was removed within 10 s of receiving a moved pin. It was safe to erase at once, although it had one of
only two copies.

## Cause

Moved pins reach the log at multiples of 10 s, and never after a removal. The verdict and the check of `remove` read
only the log.

## Fix

A removed device now lists its copies (`control/inventory.rs`). `remove`, `status` and `doctor` ask it, with the proof
of its removal, and it also reports to the admins by itself, because finalization drops its address. Without that report
there is no verdict. The check of `remove` uses the same list if the device answers.

## Test

`machine_is_not_safe_to_erase_before_it_has_reported_the_pins_that_the_log_lacks`.

## Cost

A machine that has been off since its removal, or since the admin's daemon restarted, is not called safe to erase until
it runs again. Nor is one with an earlier build.
