# Machines behind a partition were called safe to erase

Found by the tests of the operator's tools.

## How it showed

A share was saved inside a site that the admin could not reach. Both of its holders were removed and called safe to
erase, and the erasure lost the file.

## Cause

The verdict took the machine's files from the admin's log alone, and an empty list meant safe.

## Fix

A removed device now lists its copies (`control/inventory.rs`). `remove`, `status` and `doctor` ask it, with the proof
of its removal, and it also reports to the admins by itself, because finalization drops its address. Without that report
there is no verdict. A pin of a file that the admin's log lacks counts as a dependent file.

## Other attempts and what remains

Answers from all current devices were considered as a substitute for the report. They prove nothing if every machine of
the site has been removed.

## Test

`machine_is_not_safe_to_erase_before_it_has_reported_the_pins_that_the_log_lacks`.

## Cost

A machine that has been off since its removal, or since the admin's daemon restarted, is not called safe to erase until
it runs again. Nor is one with an earlier build.
