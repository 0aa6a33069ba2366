# An unrelated removal made a thief's retraction permanent

**Found by.** It was a limit that the documents admitted, and a test reproduced it.

**Symptom.** After any `remove` with the root key, no command could undo a recent retraction of a retired device's file.

**Cause.** `finalize_removals` finalized siblings' retractions whatever their age.

**Fix.** It finalizes an entry only if the audit record shows that the retraction of each of its files arrived more than
`grace_period` ago.

**Test.** `finalization_leaves_a_retraction_that_is_recent_or_partly_undone`, and
`retractions_that_arrived_in_a_catch_up_outlive_a_finalization_and_are_undone_by_file` on daemons.

**Alternatives and wrong guesses.** A list of recent retractions would miss one that arrives during the checks of `remove`,
so the command carries the expired ones. Measuring the age in uptime would never finalize on a laptop.

**Cost.** Such shares stay in the log until a later removal. A `Finalize` that an earlier release signed stays in force.
