# `--mhl` of a single file skipped the history if the name had another normalization

Found by the tests of the clients.

## How it showed

The history beside the output listed a name in NFC. Other bytes, fetched to that name in NFD, were recorded as original, with exit 0.

## Cause

`check_files` looked for equivalent names only for a whole tree.

## Fix

It does so for a single file too. A listed spelling that exists as another file is no rename. The inodes are compared, because on APFS both
spellings name one file.

## Test

`reference_tool_follows_the_normalization_of_a_single_file`, `single_file_is_not_a_rename_of_an_existing_file`, and
`manifests/single_file_matches_history_across_normalization.py`. Nothing ran on a volume that ignores normalization.

## Cost

Two passes over the listed names for each single file.
