# `gc` deleted the last copy because of an output that had just been deleted

Found by the tests of the operator's tools.

## How it showed

Both pinned holders were lost. A user deleted her output to free space and ran `gc`, which freed the last ciphertext.

## Cause

A cached copy with an output needs no confirmation, and the daemon's knowledge of an output can be a minute old.

## Fix

`gc` first inspects the outputs of its cached copies. One that is not unchanged, or not inspected within 10 s for all
together, does not count, so its copy needs a confirmation.

## Other attempts and what remains

By reading, eviction has the same gap of a minute, in which it takes such a copy before other cache. It cannot wait for an
inspection. Ranking every copy with an output as unconfirmed was not built: on an offline device, eviction would then take
a possible last copy before one that has an intact output.

## Test

The script, which fails without the fix, and its control.

## Cost

`gc` inspects each such output, and waits up to 10 s for a volume that hangs.
