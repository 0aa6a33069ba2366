# The fault test killed a paused daemon, and reported a crash

## How it showed

The `gateways` scenario, seed 2, failed `crashes` with the exit status -1, which is SIGHUP. The history has a restart after a power loss that ended at 92.66186 s,
and a pause from 92.66209 s. That process wrote no line to the daemon's log.

## Cause

The tool ran `setsid reelswarm daemon`, and `Popen` returned before that program had called `setsid()`. A process that is stopped in between stays in the tool's process group.
When the shell that has started the tool exits, the group becomes orphaned, and the kernel sends it SIGHUP. With `sleep` as the daemon, a pause right after
each start, and a launcher that exits, 1 of 5 processes ended with -1.

## Fix

`Popen` creates the session between `fork` and `exec`, and returns only after the `exec`. The same experiment then lost 0 of 5. No check, limit, timing or seed has changed, and every
exit of a daemon is still a violation.

## Test

`faulttest/tests/test_node.py` fails without the fix. Seed 2 of `gateways` then passed with a debug build (420 s, 45 faults, 5,758 commands).
