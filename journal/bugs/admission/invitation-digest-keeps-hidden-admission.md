# A name digest kept a stolen admin's hidden admission valid

**Found by.** The second series of tests of the core, in a review of the fix of `followup_removed_admin_invitation_ends_token`.

**Symptom.** A stolen admin withheld an `Admit`, and published an `Invite` whose name digest was that entry's ID. After `remove` and `reject`,
the hidden member became current and decrypted later shares.

**Cause.** That fix put the target's name digests, which the target chooses, among the surviving entry IDs of its removal.

**Fix.** The removal names a `derive_key` of each digest, which cannot equal an entry ID. Its other survivors are IDs of entries that the admin's log has, or constants.

**Test.** `name_digest_of_an_invitation_keeps_no_withheld_admission_valid`.

**Cost.** None. No release signed the earlier form.
