# Pins keep a volume under 1% free

Found by the reviewer of the checks, in the simulators.

## How it showed

In the simulated years 0 and 36 at `79d07f7`, four volumes of groups without room stayed under 1% free for over 8 hours.

## Cause

Not verified. Probably the fix in `full-volumes-end-all-retracted-pins.md`: only the sharer now ends a retracted pin
early.

## Fix

Not fixed. The loss that the early end allowed is worse.

## Test

None in CI: the seeds that show it change with the protocol.
