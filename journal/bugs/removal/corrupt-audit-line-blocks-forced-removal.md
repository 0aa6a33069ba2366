# A corrupt line of the audit record stopped `remove --force`

Found by the tests of the operator's tools.

## How it showed

After one flipped bit, the forced removal of a stolen machine exited 1. `62e5c46` exits 0.

## Cause

Every removal reads the audit record to find the retractions of removed devices that it can finalize, and failed with it.

## Fix

The removal proceeds, finalizes none of them, and names the damaged line in a warning.

## Other attempts and what remains

A removal without `--force` still exits 1 and names the line, because the record lists the retracted files that it has
to check. `doctor` does not read the record.

## Test

The script, which fails without the fix, and its control. `corrupt_audit_record_does_not_stop_a_forced_removal`.

## Cost

None.
