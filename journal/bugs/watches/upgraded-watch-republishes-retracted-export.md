# A chmod after an upgrade published a retracted export

## Found

By the tests of the fixes of watches, with `recheck_upgraded_watch_republishes_retracted_export.py`. A retracted second
version was still in the directory, and was shared after its ctime changed.

## Cause

The conversion gave it the first version's digest, so it looked edited.

## Fix

A share is paired with an item only if the size matches and the item has not changed since.

## Test

`upgraded_watch_shares_a_new_render_but_no_file_that_differs_from_its_last_share`.

## Attempts and wrong guesses

I had assumed that the last share of a name has the present content.

## Cost

None known.
