# A paused sharer gives a later joiner earlier keys

Found by a tester who tried to break an earlier fix.

## How it showed

A sharer was paused so that none of its clocks counted the pause, as in a virtual machine. A member joined meanwhile.
After the resumption, that member could fetch a file that was saved before. SIGSTOP and libfaketime stood for the pause.

## Cause

A regression of `log-member-misses-key-of-later-share.md`. `compute_max_age` takes the larger of the uptime and the wall
clock as an upper bound on a share's age, but both omit such a pause until the clock is stepped.

## Fix

Not fixed, and not tried. This bug is worse than the one whose fix caused it, so that fix has to be undone unless a
witness's wall clock or its order of arrivals can refute the claim.

## Test

The script in `tests/reproductions/open`, which is expected to fail.
