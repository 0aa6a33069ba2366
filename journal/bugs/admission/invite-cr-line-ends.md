# A name list with CR line ends was refused as a table

Found by a test of an earlier release.

## How it showed

`invite --from-file` said that the first line looked like a table row.

## Cause

`str::lines` does not split at a lone carriage return, which then counted as a control character.

## Fix

A lone carriage return ends a line.

## Test

`refused_name_list_ends_no_token_and_carriage_returns_end_lines`.

## Cost

None.
