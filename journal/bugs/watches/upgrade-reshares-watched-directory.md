# An upgrade shared a retracted directory again

## Found

By the tests of the operator's tools, with `operator_upgrade_reshares_watched_directory.py`. After an upgrade from
3583b36, an unchanged directory with an unpacked `.reelswarm-digests` was shared again.

## Cause

The upgrade excluded that file from fingerprints, and only states of release 0.1.0 were converted.

## Fix

The conversion tries the fingerprint of each release. An item that matches none is shared only if it was modified after
the old state was written, and is otherwise held.

## Test

`upgrade_recognizes_a_directory_with_an_unpacked_table_and_holds_an_unknown_old_item`.

## Attempts and wrong guesses

None.

## Cost

An export that was still waiting at the upgrade may be held. An earlier release cannot read the converted state.
