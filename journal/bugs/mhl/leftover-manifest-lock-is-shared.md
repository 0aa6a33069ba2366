# The leftover of a manifest lock was shared with its directory

Suspected by a reader of the code.

## How it showed

By reading: a crash while `--mhl` waits for the lock leaves `ascmhl/.reelswarm-lock-*`, with two empty files, and a
later share has it.

## Cause

The name was not that of a system item.

## Fix

It is now, so shares and watches leave it out.

## Other attempts and what remains

The leftover blocks no writer, and stays. Deleting it could fail a writer of another machine that is still waiting.

## Test

`system_files_trigger_no_share_and_deleted_files_are_left_out` has the name. It has not been run without the fix.

## Cost

None.
