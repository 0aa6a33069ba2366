# The advice for a held directory was wrong

## Found

By the tester of the fixes of watches, with `recheck_touch_does_not_release_held_directory.py`. `touch DIRECTORY` did
not release it.

## Cause

A fingerprint has no times of directories.

## Fix

The message and the documents say to touch a file in it.

## Test

None; only text changed.

## Attempts and wrong guesses

I rejected the mtime of the directory as a release: Finder changes it by writing `.DS_Store`.

## Cost

None known.
