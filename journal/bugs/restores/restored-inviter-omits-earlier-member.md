# A restored admin that shares offline omits a member whom it admitted

Found by the tests of the core.

## How it showed

An admin's device was backed up, admitted a member, was restored and shared a file while cut off. That member's fetch exited
5.

## Cause

The code that gave keys to earlier members skipped the device's own admissions.

## Fix

None. That code [leaked keys](../keys/paused-sharer-gives-key-to-later-joiner.md) and is deleted, so this is now a case of
[the older bug](../keys/member-misses-key-of-later-share.md). `reshare` gives the key.

## Test

`tests/scenarios/keys/xfail_earlier_member_gets_key_of_offline_share.py` is expected to fail.
