# `--undo-since` revived a file that a sibling had retracted earlier

**Found by.** The tests of the log.

**Symptom.** A laptop retracted a file. One grace period later the sharing device was removed with `--undo-since`, and the
file was listed again.

**Cause.** The sharing device repeats a sibling's retraction by itself, and the audit record showed that as its own act.

**Fix.** A repetition also retracts the guard number, by which `Log::is_reissued_retraction` recognizes it. No age selects
it. If this device never saw the original, the command warns with the full ID, because a modified daemon could imitate a
repetition.

**Test.** `reissued_retraction_is_not_attributed_to_the_sharing_device`.

**Alternatives and wrong guesses.** Omitting the audit record was not enough: existing records have the repetition, and a
device that was off sees nothing else.

**Cost.** None.
