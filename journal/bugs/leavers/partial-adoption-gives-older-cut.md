# A partial adoption made an older cut the latest

## Found

By a test whose adopter had space for the first of two versions only. `fetch --latest` of the adoption gave the first version and exited 0. After the guide's `discard --from ben`, so did the name.

## Cause

Only the plan checked that the latest version can be adopted. A full disk, a stopped holder, a timeout or a restart ends the work between two versions.

## Fix

`--latest` fails while the original of a stack's last version has a later version that is listed or adopted elsewhere. `discard` leaves out such a version unless it is named.

## Test

`leavers/partial_adoption_gives_no_older_cut.py`.

## Attempts and wrong guesses

Retracting the earlier adoptions after a failure would not survive a crash, and would repeat hours of work. The check is outside the stack's own selection, so that every release still folds the same stacks.

## Cost

An earlier release still takes the partial stack's last version for the latest, and so does this one after the missing version has been discarded by its ID.
