# A stale workstation that gets the storage role is a quorum by itself

Found by the tests of the core.

## How it showed

Two of five workstations missed a retraction. They started while cut off, one of them with a new `storage_role`. The other
became `ready` and fetched the retracted cut without a warning.

## Cause

Most storage devices are a quorum, and the device published its role before it had caught up.

## Fix

A device whose log lists it as a workstation publishes the role only after it has reached the group.

## Other attempts and what remains

Ignoring a new role on the other devices was rejected by reading, because their next restart would count it.

## Cost

A device that is promoted while it is cut off stays a workstation until it reconnects.

## Test

`tests/scenarios/readiness/promoted_stale_device_is_no_quorum.py`.
