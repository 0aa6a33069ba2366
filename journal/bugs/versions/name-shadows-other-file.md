# Another member's share took over a name or a short ID

Found by the tests of the log.

## How it showed

After a second member shared a file whose name was the composed spelling of an existing name, or the 12 digits of an
existing ID, the same `fetch` command exited 0 with the other file.

## Cause

Matches were ranked: the exact spelling, other spellings, then the ID prefix. Any member can choose a name of the best
rank. `select_candidate`, which `recover`, `restore` and `shares dismiss` use, ranked in the same way.

## Fix

All matches count alike, and more than one exits 6. Only a full ID outranks a name. `are_names_equivalent` is the one
comparison of names.

## Test

`files_resolve_by_id_prefix_and_unique_name`, and the tests of `control::selector`. Their assertions that a name wins
now expect a refusal.

## Cost

Two files whose names differ only in normalization or a final slash need their IDs.
