# An omitted member gets its key late if the sharer first reaches only that member

Found by a test that tried to break an earlier fix.

## How it showed

The member had no key 45 s after all devices were back. By the code, the next attempt comes after 10 minutes.

## Cause

`check_joiners` asks at fixed delays, and not when a witness becomes reachable.

## Fix

Not fixed. `check_joiners` [leaked keys](../keys/paused-sharer-gives-key-to-later-joiner.md) and was deleted, so the member
gets no key in any order of contacts. This is now [the same bug](../keys/member-misses-key-of-later-share.md) as the one it followed from.

## Test

`tests/scenarios/keys/xfail_earlier_member_gets_key_of_offline_share.py`, which has the same steps without the partial contact.
