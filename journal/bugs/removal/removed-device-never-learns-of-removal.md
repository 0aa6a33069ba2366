# A removed device never learned of its removal if its removed inviter had 8,000 entries

Found by the tests of the core.

## How it showed

The device stayed `isolated`, and did not upload the only copy of a file.

## Cause

A refused device presents its admission chain with every decision about its ancestors. The inviter's `Remove` lists each
entry that it keeps, so the request exceeded 256 KiB and was never answered. The query for an inventory had the same fault.

## Fix

Both requests leave out a proof that does not fit. The reply, which may have 4 MiB, then brings the removal.

## Other attempts and what remains

A higher limit was rejected, because anyone who reaches the port may send that much. A device whose proof does not fit
still cannot present its reinstatement itself, and a proof above 4 MiB does not arrive.

## Test

The script, which fails without the fix, and its control.

## Cost

None.
