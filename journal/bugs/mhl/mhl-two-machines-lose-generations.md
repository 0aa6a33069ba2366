# Two machines dropped each other's generations

Found by the tests of fetches and outputs.

## How it showed

Three fetches with `--mhl` into one network directory exited 0, but the chain listed one manifest.

## Cause

`flock` on a directory is local to a mount, and the chain was replaced from a copy that was loaded before hashing.

## Fix

Hashing takes no lock. The commit holds a lock directory on the volume, and starts again with cached hashes if the chain
has changed. The new chain is renamed out of the lock, so an owner whose lock was broken cannot commit.

## Test

`generation_that_was_checked_against_an_outdated_chain_is_not_written`,
`owner_of_a_broken_lock_cannot_replace_the_chain`. The script passed on two bindfs mounts; NFS and SMB were not run.

## Cost

After a crash during a commit, the next writer waits 20 s.
