# A rejected admin's invitation ended an honest token

**Found by.** A test of an earlier suspicion.

**Symptom.** A removed admin invited a name that had an unused token. After `reject`, `join` still exited 5.

**Cause.** An `Invite` counted whatever had become of its author.

**Fix.** The removal of an admin lists the digests of the names that it had invited. After a rejection, its invitations of
other names do not count.

**Test.** `rejection_voids_only_the_invitations_of_names_that_the_removal_does_not_keep`.

**Alternatives and wrong guesses.** Voiding all of its invitations would revive a token that it had honestly replaced. So
would naming the entries, because a thief can replace those.

**Cost.** A thief can still end the token of a name that the stolen device had invited before.
