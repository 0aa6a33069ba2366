# A moved project received an output with wrong bytes

Found by the tests of fetches and outputs.

## How it showed

The project directory was moved to another volume during a fetch, leaving a symbolic link. The fetch exited 0, and a
tenth of the bytes were wrong.

## Cause

The staging was reopened by path, and the digest was combined from hashes taken at write time.

## Fix

The output is read back in a step that can be cancelled, and pieces that differ are fetched again. The publication
repeats the read if a timestamp has changed since, and fails if the content is replaced meanwhile. Selections and
recoveries do the same.

## Other attempts and what remains

Skipping the read on a local volume with an unchanged inode and ctime was rejected by reasoning: the fetch's own writes
advance the ctime constantly, and hide another program's write.

## Test

`staging_that_differs_from_its_writes_is_published_only_after_its_repair`,
`selection_that_was_changed_in_its_staging_is_not_published`. The script's fetch then exited 0 with the right bytes.

## Cost

Every output is read once more after its last piece, on one thread and from the volume. This was not measured at real
sizes.
