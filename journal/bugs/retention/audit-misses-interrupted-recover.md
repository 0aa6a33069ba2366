# An interrupted `recover` left no audit record

Found by the tests of the operator's tools.

## How it showed

The client disconnected during the publication. The output appeared, and the audit record lacked it.

## Cause

The handler wrote the record after an await at which the disconnection dropped it, while the publication continued.

## Fix

The publication and its record run in a task of their own.

## Test

`tests/scenarios/daemon/audit_records_interrupted_recover.py`.

## Cost

None.
