# A retracted file was not repaired when a holder lost its database too

Found by a test of an earlier suspicion.

## How it showed

A holder restarted without its copy and its database. The file kept one copy for the rest of its grace period.

## Cause

Only the holder reports such a loss, and it no longer knew of the pin. To the other holder, the withdrawn announcement
looks like the end of a shorter grace period.

## Fix

The group returns the holder's own earlier announcements. Before it publishes over them, it stores the hash of each
announced pin of a retracted file for which it has no record with entries. `ReportLoss` now names a file by that hash,
and is repeated, also after a restart, until a holder confirms it or none is left.

## Other attempts and what remains

A repair at each withdrawn announcement was rejected again: a device with a long grace period would upload every expired
file.

## Test

The script, which fails without the fix, and its control.
`retracted_file_is_repaired_when_a_holder_loses_its_database_and_restarts_before_its_report`.

## Cost

An appended field of the device record, which earlier releases ignore. One pass over the device's holdings at each
start.
