# `remove` took the last key holder of a recoverable file

Found by the tests of the operator's tools.

## How it showed

All members of a retracted file's time were removed, without `--force`. Two later members pinned the file for seven more
days, and `recover` exited 5 on every device.

## Cause

The check of keys read only the log, which has compacted the wraps of a retracted file.

## Fix

`remove` collects the entries of the retracted files from their holders, as `recover` does, and applies the same check to
them. That search asks every device, so it runs only if a target can derive an epoch key for which no remaining device
answers. A device that holds all of the target's epoch keys has been in the group for at least as long.

## Other attempts and what remains

The finder proposed to check only the files that the targets hold. A drained target pins none, and a key holder needs no
copy, so that was not built.

A file is still missed while all of its holders are off. By reading, so is one that a cut-off sharer wrapped for the
target but not for the older device that answers.

## Test

The script, which fails without the fix, and its control. `last_key_holder_of_a_retracted_file_is_not_removed`.

## Cost

Removing the oldest device, or one while all older ones are off, takes as long as `recover` without a file, after
one handshake timeout for those devices. It is refused until the grace period of such a file has ended.
