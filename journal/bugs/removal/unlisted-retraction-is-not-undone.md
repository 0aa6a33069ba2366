# `--undo-since` left a file retracted that the admin's device had never listed

**Found by.** A test of an earlier suspicion.

**Symptom.** The admin's device was off while a file was shared and a thief retracted it. `remove --undo-since` only warned.

**Cause.** The retraction had compacted the share, so the log had neither the file's ID nor a time, and the audit record had neither too.

**Fix.** For the retracted share numbers that it cannot identify, the device asks up to eight others, except the targets, for the ID, the name and the
ages of the share and of the retraction in their audit records. The highest age counted, because a witness may have been off too; [a clock step defeated that](witness-clock-step-defeats-undo-since.md).

**Test.** `tests/scenarios/removal/undo_since_restores_unlisted_retraction.py`, which fails without the fix. It also checks that an earlier retraction and the
thief's own share stay unlisted.

**Alternatives and wrong guesses.** The search of `recover` has the IDs and the remaining grace period, but not when the share arrived. Undoing the retraction
would then list what the thief had shared and retracted. The time in the `Share` is the thief's own claim.

**Cost.** Such a command and its preview each wait for those devices, for at most 10 s. If none of them has the records, the warning remains. A member
that lies about the ages changes the list that the admin confirms.
