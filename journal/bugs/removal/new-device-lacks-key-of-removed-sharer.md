# A member's new device never gets a key that its sibling has

Found by the tests of the core.

## How it showed

A laptop missed a removal and a later share, whose sharer was then lost. The laptop admitted a desktop while it was cut off.
After the heal the laptop fetched the file, and the desktop exited 5.

## Cause

An admission passes on only the epochs that the inviter has. Only the sharer makes up for an epoch that arrives later.

## Fix

Not fixed, and not tried. The inviter would have to pass on the late epoch in a new kind of entry, because only the sharer's
member may sign a `Grant`. The laptop can fetch the file.

## Test

`tests/scenarios/keys/xfail_new_device_gets_key_of_removed_sharer.py` is expected to fail.
