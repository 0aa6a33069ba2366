# A clean stop left the plaintext of a large fetch

Found by the tests of files of real size.

## How it showed

After SIGTERM during a foreground fetch of 2 GiB, the staging stayed.

## Cause

The cleanup sealed every staged piece before the removal, and the daemon waited only 2 s for it.

## Fix

A stopping daemon abandons the sealing after 2 s, and then removes the staging.

## Test

The script. A volume with slow reads now replaces its 2 GiB, so that it is quick and needs no race.

## Cost

A stop takes up to 2 s longer, and the pieces that were not sealed are downloaded again.
