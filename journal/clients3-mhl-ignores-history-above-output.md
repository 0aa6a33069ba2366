# `--mhl` ignores a history above the directory of the output

Found by the tester of the clients.

## How it showed

A clip that is fetched into a subdirectory of a card gets a new history, although that of the card has another hash for
it.

## Cause

No history of an ancestor is loaded.

## Fix

Not fixed, and not attempted for lack of time. The hashes of the ancestors' histories would have to be compared.

## Test

The script in `tests/reproductions/open`, which is expected to fail.
