# A file that is retracted while a pin moves is never repaired

Found by the tests of the core.

## How it showed

A file was retracted 3 s after its pin had moved to a second storage device. That device was lost and removed, and the first
one made no other copy. After its loss, `recover` exited 6.

## Cause

A holder recorded the other pins once, at the retraction. A moved pin is announced up to 10 s later, so the record named only
the pin that had ended.

## Fix

Every 2 s, a holder adds the pins that the log lists to its record.

## Other attempts and what remains

A repair whenever the log lists no other pin was rejected by reading: it would copy files whose other pins have expired. By
reading, a holder that is off from the retraction until the other's removal still misses that holder.

## Cost

One database write for each such pin. The removal of a former holder can cause a needless reread.

## Test

`tests/scenarios/retention/repairs_file_retracted_while_pin_moves.py`.
