# A device that had only joined was reported as release 0.1.0

Found by the tests of the operator's tools.

## How it showed

After `join` of an archive device, and before its daemon ran, `remove` and `doctor` exited 1 and advised removing it.

## Cause

`join` publishes a `DeviceInfo` without a `Machine`, which was taken as proof of wire version 1.

## Fix

`join` gives its `DeviceInfo` the version 2^32, and the inference no longer applies from that version on.

## Other attempts and what remains

The first fix exempted a device whose admission has a token ID. That guess was wrong: release 0.1.0 records token IDs too,
so a test with its data directory failed. Counting only admissions of entry version 2 then exempted nobody, because every
`Admit` has version 1, and this bug's own test was not run again until CI failed on it.

A device that has joined with an earlier release and never run still looks like 0.1.0: the log has no other evidence.

Publishing `Machine` from `join` was rejected: it would not repair existing groups, and `machine` is often configured
after `join`.

## Test

`device_whose_daemon_has_never_answered_has_an_unknown_version_and_is_not_outdated`.

## Cost

None.
