# `doctor` says that no device answers when only a quorum is missing

Found by the tests of the operator's tools.

## How it showed

Three of four devices were restored, and the fourth stayed off. `doctor` said "no other device answers" beside "2 of 3 dialed
devices answered", and did not name the correction.

## Cause

The text of the state `isolated` predates the quorum.

## Fix

`doctor`, the commands' warning and the page say that too few devices answer. `doctor` adds that the devices that are off can be started. A first
text also advised to remove them, which [could lose files](../removal/isolated-admin-removes-last-holders.md).

## Cost

None.

## Test

`tests/scenarios/readiness/doctor_reports_missing_quorum.py`.
