# A device that had only joined was reported as release 0.1.0

Found by the tester of the operator's tools.

## How it showed

After `join` of an archive device, and before its daemon ran, `remove` and `doctor` exited 1 and advised removing it.

## Cause

`join` publishes a `DeviceInfo` without a `Machine`, which was taken as proof of wire version 1.

## Fix

That inference no longer applies to a device whose admission chain has a token ID. An inviter that records one refuses a
joiner of version 1.

## Other attempts and what remains

Publishing `Machine` from `join` was rejected: it would not repair existing groups, and `machine` is often configured
after `join`.

## Test

`device_whose_daemon_has_never_answered_has_an_unknown_version_and_is_not_outdated`.

## Cost

None.
