# A fetch exited 0 with truncated clips

Found by the tests of fetches and outputs.

## How it showed

A directory went to sshfs, whose server filled meanwhile. The fetch printed "Verified", but one clip was truncated and
one empty.

## Cause

The volume reported the failed writes only from `close`, whose result was dropped. The later sync used another
descriptor, and the digest came from hashes in memory.

## Fix

`close` is checked for staged files, deferred pieces, chain files and the small files of `file_io`. Before the
publication, `output/verification.rs` checks each name, kind and size, and reads each byte back past the page cache.

## Other attempts and what remains

A search for other dropped results of a sync or close found three checkpoints. Each records its failure in the copy or
reports it to its fetch.

## Test

`error_of_close_fails_the_write_or_the_sync`, `staged_tree_with_another_size_or_name_is_not_published`. The script's
fetch then exited 1 without an output.

## Cost

Every output is read once more after its last piece, on one thread and from the volume. This was not measured at real
sizes.
