# An upgraded watch held a new render

## Found

By the tests of the fixes of watches, with `recheck_upgraded_watch_holds_new_render.py`. A directory that was deleted
and rendered again with the same sizes was held.

## Cause

Without a digest, an item that returned with new mtimes counted as a possible copy.

## Fix

It is shared if its earlier share is still the latest version. An item that was never shared, or whose share was
retracted, is still held once.

## Test

`upgraded_watch_shares_a_new_render_but_no_file_that_differs_from_its_last_share`.

## Attempts and wrong guesses

None.

## Cost

A copy of such a directory without its mtimes becomes an identical version.
