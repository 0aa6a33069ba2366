# An interrupted `fetch --mhl` reported a corrupt card as arrived

Found by the tests of the clients.

## How it showed

After Ctrl-C during hashing, the event was `arrived`, although a clip differed from its history.

## Cause

The fix for the missing event of such a fetch recorded success at the publication.

## Fix

A task that outlives the request hashes, and records its own result.

## Other attempts and what remains

If the daemon itself stops during the hashing, there is no event.

## Test

The script, and its control.

## Cost

None.
