# A paused sharer gives a later joiner earlier keys

Found by a test that tried to break an earlier fix.

## How it showed

A sharer was paused so that none of its clocks counted the pause, as in a virtual machine. A member joined meanwhile.
After the resumption, that member could fetch a file that was saved before. SIGSTOP and libfaketime stood for the pause.

## Cause

A regression of `bugs/keys/member-misses-key-of-later-share.md`. `compute_max_age` takes the larger of the uptime and the wall
clock as an upper bound on a share's age, but both omit such a pause until the clock is stepped.

## Fix

That fix is undone, and [its bug](member-misses-key-of-later-share.md) is open again. No device gives out a key
because of an age. A witness still accepts the query for the ages of admissions, and answers with none, so that it makes
no sharer with the earlier code leak a key.

No safe variant exists. A sharer that omits a member had received no message that depends on the admission, so only clocks
can order the admission before the share. These were rejected by reading:

- Comparing the wall clocks, or the monotonic clocks since the last contact, detects one pause. It misses a pause of the
  witness before the admission together with an equally long one of the sharer after the share.
- A witness that received the admission before the share proves nothing, because the sharer may have been cut off.
- Giving the key only for a pending share also gives it to a member who joined after that share.

## Cost

A member who joined before a cut-off device's share needs a `reshare` again. Keys that were given out stay so.

## Test

`tests/scenarios/keys/paused_sharer_withholds_key_from_later_joiner.py`.
