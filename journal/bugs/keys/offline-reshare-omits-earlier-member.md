# An offline `reshare` omits a member who had joined

Found by a test that tried to break an earlier fix.

## How it showed

The member got exit 5 after the sharer had reconnected, and `status` had no warning.

## Cause

Only a `Share` is recorded as made offline, and not a `Grant`.

## Fix

Not fixed. Extending the comparison of ages to a `Grant` would have extended
[its leak](paused-sharer-gives-key-to-later-joiner.md), and no other evidence orders the admission before the
`reshare`. A second `reshare` after the reconnection gives the key.

## Test

The script `tests/scenarios/keys/xfail_earlier_member_gets_key_of_offline_reshare.py`, which is expected to fail.
