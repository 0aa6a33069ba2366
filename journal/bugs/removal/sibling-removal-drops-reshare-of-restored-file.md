# Removing a sibling left its reshare of a restored file unconfirmed

**Found by.** A suspicion from reading the code.

**Symptom.** A removed device's retraction was undone, and a sibling reshared the file. After that sibling's removal, the members who had
the key only from the reshare could fetch the file only by its full ID.

**Cause.** The `Grant` of a compacted file is inside a `Preserve`. A removal looked for such entries only among the files of its own targets.

**Fix.** It looks among the files of all devices of the member.

**Test.** `removal_of_a_sibling_keeps_its_grant_of_a_restored_file`. It was not reproduced on daemons.

**What remains.** By reading, the audit record omits such a reshare.

**Cost.** None.
