# A refused name list ended earlier tokens

Found by the tests of the log.

## How it showed

A list with an overlong name exited 2, but the names above it were invited again, which ended their tokens.

## Cause

Only the daemon checked the length, one invitation at a time.

## Fix

The length is checked with the rest of the file, before the first invitation.

## Test

`refused_name_list_ends_no_token_and_carriage_returns_end_lines`.

## Cost

None.
