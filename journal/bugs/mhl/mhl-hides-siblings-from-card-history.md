# `--mhl` of one clip hid its siblings from the card's history

Found by the tests of the clients.

## How it showed

CARD/ascmhl listed clips/a.mov and clips/b.mov. After `fetch b.mov --output CARD/clips/b.mov --mhl`, the reference tool rejected the intact
card (exit 21), and its next `create` recorded a corrupt a.mov as original.

## Cause

A single file always got a history beside it. The reference tool uses only the innermost history, and the new one listed only b.mov.

## Fix

If the innermost history above the file lists a file in or below the file's directory, the generation is added to that history.

## Test

`reference_tool_verifies_the_siblings_of_a_single_file`, and `manifests/siblings_stay_in_card_history.py`.
`file_below_a_later_nested_history_is_verified_against_the_root_history` built its nested history through this bug. It now moves one there,
and has the same assertions.

## Cost and what remains

That history is parsed once more. The fetch now exits 1 without a manifest if that history is read-only, or ignores the file's name, as it
does for a history beside the file. A history that an earlier fetch has started inside a card stays; delete it to restore the card's own.
An unreadable history above the output is still left out.
