# A suspended member's name could be invited again

**Found by.** A test of an earlier suspicion.

**Symptom.** After `invite`, `join` and `reject`, two current members had one name.

**Cause.** `check_new_name` considered only current devices.

**Fix.** It also refuses the name of a suspended member, until an admin decides.

**Test.** `member_stays_removed_although_its_remover_is_removed_until_an_admin_rejects_that`.

**Cost.** None.
