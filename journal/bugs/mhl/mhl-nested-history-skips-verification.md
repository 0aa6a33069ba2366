# `--mhl` accepted a corrupt clip below a newer history

Found by the tests of fetches and outputs.

## How it showed

A subdirectory gained a history that lacked one of its clips. That clip was corrupted, and `--mhl` recorded it as
original.

## Cause

A file was compared only with the innermost history.

## Fix

Each history verifies every file that it lists.

## Test

`file_below_a_later_nested_history_is_verified_against_the_root_history`. The script passed.

## Cost

One more read of a file that two histories list in different formats.
