# `--undo-since` skipped retractions that arrived in a catch-up

**Found by.** The tests of the log.

**Symptom.** After a catch-up, `remove --undo-since 1d` exited 0 and left a random part of a thief's retractions in force.

**Cause.** The audit record noted a retraction only for the files that the log had at its arrival, and a catch-up delivers
entries by ID.

**Fix.** The fold reports a retraction in `LogChange::retractions` when the second of the two entries arrives. The candidates
for undoing also come from the log. One without an audit record gets the time of its share as a lower bound, and a warning
with its full ID if that does not select it.

**Test.** `retraction_is_reported_once_in_either_order_and_its_reissue_is_not`, and
`retractions_that_arrived_in_a_catch_up_outlive_a_finalization_and_are_undone_by_file` on daemons.

**Alternatives and wrong guesses.** Looking for the retraction when the audit writer formats the share would record it twice,
because that writer sees a later log.

**What remains.** A file that its own device retracted before the admin's device listed it has no ID in that log. `--undo-since` only
warns of it, and `restore` needs the ID from `recover`. Asking the holders was not built, because it can delay an urgent removal.

**Cost.** One lookup for each inserted share.
