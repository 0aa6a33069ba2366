# The tree of a false listing survived a manifest mismatch

Found by a review of the code.

## How it showed

It was not run. A sharer could sign two versions of a listing, and so swap two clips for one fetcher.

## Cause

After the mismatch, the retry wrote the true pieces into the tree of the false listing, and the digest covered only the
pieces.

## Fix

A mismatch ends the staging of a directory, and the retry creates a new one. A tree also refuses a piece that
contradicts its listing, and the read-back hashes the listing that the tree really follows.

## Test

`manifest_mismatch_ends_the_staging_of_a_directory_but_not_of_a_file`, `tree_refuses_a_second_listing`. No test has a
dishonest daemon.

## Cost

None.
