# `remove` relied on a restored holder that could not serve a retracted file

Found by the tests of the operator's tools.

## How it showed

A holder kept its store but got an earlier database. The other holder was removed without `--force`, and `recover`
exited 6.

## Cause

The group had compacted the file's `Share` and `Grant`, and the holder's own copies of them were in the lost database.
It restored its pin from the log, and confirmed ciphertext that nobody could read.

## Fix

A copy without entries is not confirmed. It is reported as lost, as in `bugs/retention/emptied-holder-loses-retracted-copy.md`,
so the other holder uploads the entries again, or the file to another machine.

## Test

The script, which fails without the fix, and its control.
`holder_that_has_lost_the_entries_confirms_nothing_until_it_has_received_them_again`.

## Cost

None.
