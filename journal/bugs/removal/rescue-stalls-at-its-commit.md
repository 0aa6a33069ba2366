# A removed device's uploads stall for two minutes or more

Found by the fault test, `volumes` with seed 1, at `b86415c`.

## How it showed

The copies of one storage device were torn, and the other one was removed with `--force`. It uploaded two files within a
second, and then none for 120 s. `status` never called it safe to erase, and `at-risk` listed the files. The test erases the
machine after that time, so six saved files were lost.

## Cause

Not established. The logs had no debug records, and 27 further such rounds and 11 runs of a directed script did not repeat
it.

By reading, one wait fits. The commit of an upload is an ordinary fetch. If the receiver discards a piece during the upload,
as a concurrent read of a torn copy does, that fetch waits for a source that does not exist. The uploader waits with it, for
120 s and a further second for each 2 MB.

## Fix

The commit fails after 5 s if a piece is missing, and the uploader's next offer resumes at that piece.

## Other attempts and what remains

If the stall had another cause, it remains. The removed machine keeps its copies meanwhile, and is not called safe to erase.

## Cost

A receiver whose transfers are blocked for 5 s costs the uploader a retry.

## Test

`commit_of_a_copy_that_lacks_a_piece_fails_instead_of_waiting_for_the_swarm`.
