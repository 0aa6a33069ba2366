# Undoing a retraction dropped the keys of a reshare

**Found by.** The tests of the log.

**Symptom.** After `--undo` or `restore`, a later joiner who could fetch the file before got exit 5 or 6.

**Cause.** The retraction compacts the `Share` and its `Grant`s, so the removal names neither. `restore_share` named only the
`Share`.

**Fix.** It also names the file's `Grant`s by removed devices of the sharer.

**Test.** `restored_file_keeps_its_reshares`.

**Alternatives and wrong guesses.** Telling a thief's grants from honest ones protects nothing, because the wraps of a void
grant are in the log too.

**Cost.** None.
