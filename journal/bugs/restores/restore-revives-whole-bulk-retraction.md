# Restoring one file revived a whole bulk retraction

**Found by.** The tests of the log.

**Symptom.** A laptop retracted three files of its sibling with one command, and was removed later. `restore a.mov` and
`--undo a.mov` listed all three, and named only one.

**Cause.** One `Retract` covers all files of the command, and a `Revoke` or a list of survivors can only name whole entries.

**Fix.** `Log::list_exclusive_entries` finds the entries that carry only selected files. Those are revoked as before. For the
others the admin signs the new `RevokeRetractions`, which names share numbers. A partly revoked entry is never finalized.

**Test.** `undoing_any_part_of_bulk_retractions_lists_exactly_that_part` compares random selections with the index and the
naive fold. `restoration_by_a_removed_admin_keeps_the_file_hidden_until_a_decision` covers an unconfirmed one.

**Alternatives and wrong guesses.** Revoking the entry and retracting the other files again is impossible, because only the
sharer retracts. Reusing the ranges of `Revoke` would have changed how existing entries fold. Neither was built.

**Cost.** A new entry kind. Earlier releases ignore it, and keep that one file retracted until their upgrade.
