# Unrelated retracted pins block a member's names after a removal

Found by a tester who tried to break an earlier fix.

## How it showed

After an unconfirmed retraction by a removed device, that member's names and `--latest` exit 6 although every device
runs. `62e5c46` delivered them.

## Cause

One fix takes a pin without an entry for a missed retraction. Another keeps the pins of retracted files announced.

## Fix

Not fixed. `is_seeded` cannot tell the two apart, because a replica does not seed. A ping is no evidence that a holder
has republished. The refusal stays, because undoing either fix gives a wrong cut or a loss.

## Test

The script in `tests/reproductions/open`, which is expected to fail.
