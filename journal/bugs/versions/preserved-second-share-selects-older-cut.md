# A removed device hides a version behind a second share of its number

Found by a test that tried to break an earlier fix.

## How it showed

A removed laptop retracted version 2 and preserved a crafted `Share` with the same number, while the holder was off. The
name and `--latest` delivered version 1 with exit 0.

## Cause

`is_number_erased` takes any share with that number for the republished file.

## Fix

A preserved `Share` ends the wait and resolves a pin only if it is valid, or if a current and unrestricted device has
preserved it. The rule for pins also covers a substitute with the same file ID. A holder now preserves a share again if
only a restricted device has done so. The index does not depend on either rule.

Two simpler rules were rejected by reading. Requiring a valid share keeps an honestly preserved unconfirmed one erased for
good. Requiring a current preserver blocks the names of a restored file's member once that preserver is removed.

## What may remain

By reading, a holder preserves a substitute that has the ID of its copy, if it arrived before the retraction, but then
preserves the original too. A substitute that the removal itself keeps counts as the file; that thief could also have
retracted the version validly.

## Cost

If the only preserver of an unconfirmed share is removed and no copy is left, its number counts as erased again: a fetch
by name waits up to 60 s once, and 10 s after each start.

## Test

`substitute_share_that_only_the_removed_device_has_preserved_leaves_the_number_erased`,
`unconfirmed_share_that_a_current_device_has_preserved_is_not_erased`, and
`tests/scenarios/versions/latest_ignores_retraction_with_preserved_share.py`.
