# A removed machine was safe to erase with the last copy of a file that the admin never listed

Found by the tests of the operator's tools.

## How it showed

The admin's laptop was off while a file was shared and retracted. One holder missed the retraction and was removed, and
the other was lost. The removed machine reported its pin, and was called safe to erase.

## Cause

A removed device receives no retraction, so it reports such a pin as live. The verdict counted the pin only if the audit
record had a recent retraction, and so took "not recorded" for "expired".

## Fix

The pin has expired if the audit record has a retraction that is older than `grace_period`. Without any record, it counts
for one `grace_period` after the machine's report.

## Other attempts

Witnesses could date the retraction. That was not built: every `status` would make eight devices read their whole audit
records, and a witness with a short `grace_period` would call the pin expired too early.

## Test

The script, which fails without the fix, and its control.
`removed_holder_that_missed_the_retraction_is_safe_to_erase_after_the_recorded_grace_period` shows that a recorded
retraction still expires on time.

## Cost

If such a file has in fact expired, the machine is not called safe until the admin's daemon has run for one
`grace_period` after the report. Another admin's device that has recorded the retraction gives the verdict at once. A
report with a pin whose retraction is not recent causes one read of the whole audit record.
