# `--mhl` ignores a history above the directory of the output

Found by the tests of the clients.

## How it showed

A clip that is fetched into a subdirectory of a card gets a new history, although that of the card has another hash for
it.

## Cause

No history of an ancestor is loaded.

## Fix

Before a generation is written, each file of the output is compared with the history of every ancestor directory that
lists it and does not ignore it. Those histories get no generation. One that cannot be read or parsed is skipped: it has
no hash to compare, and another user's or a damaged `ascmhl` far above would otherwise fail every fetch below it.

## Test

`output_is_verified_against_the_histories_of_its_ancestors`, and the script `tests/scenarios/manifests/checks_history_above_output.py`, which fails
with the build before the fix.

## Cost

One lookup for each ancestor, and another read of a file that an ancestor lists in another hash format. Other bytes at a
path that an ancestor's history lists get no manifest, as beside that history.
