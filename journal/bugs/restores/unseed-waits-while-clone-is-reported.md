# `unseed` had no effect while a clone was reported

## How it showed

The fault test's `random` scenario, seed 1, failed `seeders` once. A device ran `unseed` 2 s after its clone had stopped. The command exited 0, and
every device, itself included, listed it as a seeder 6, 13 and 16 s later. After 31 s none did. That breaks S12.

## Cause

A device that has detected a clone suspends its publications, so that the two do not overwrite each other without end. It publishes again 20 s after
the last conflict. The suspension also held back an `unseed`.

The first guess was the new handling of addresses, which had changed how clones disagree. The suspension is older, and the regression test uses no address.

## Fix

During a suspension the publisher clears the seeded flag of the files that the user has unseeded, and changes nothing else. Clearing a flag is monotone,
so two suspended devices reach a fixed point. Publishing every withdrawal was rejected: each daemon would remove the pins that only the other has.

## Test

`unseed_is_published_while_a_clone_is_reported` in `reelswarm-proto`, with a stopped and with a running clone. It fails without the fix.
Seed 1 of `random` passes at `1480d3c8`, which says little, since the timing of its commands varies. A run before that failed only `sites`, because its binary was older than that check and the fix that it tests.

## What remains

A `seed` still waits for the next publication. A running clone that seeds the file lists the device again at its own publication, until the unseeding daemon sees that entry.
