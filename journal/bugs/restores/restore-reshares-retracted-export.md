# A restored watch shared a retracted export again

## Found

By the tests of the operator's tools, with `operator_restore_reshares_retracted_export.py`. After a restore of the data
directory, each export since the backup was shared again, a retracted one too.

## Cause

The state was never compared with the log.

## Fix

The state has this device's share numbers. If the log has others from an earlier run, an unrecognized item with the name
of such a share is compared with its digest, and adopted or held. If one was retracted, its name is gone, so all
unrecognized items are held.

## Test

`restored_watch_holds_a_retracted_export_and_keeps_the_versions_of_another`.

## Attempts and wrong guesses

The first version followed the log only after the reconciliation. By reading, a share and a retraction made offline
would then have looked like a restore.

## Cost

An item that is held needs `touch` before it is shared. Each share of the device causes a write of the state of each
watch.
