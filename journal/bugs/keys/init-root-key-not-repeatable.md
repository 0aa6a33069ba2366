# An interrupted `init --root-key` could not be repeated

**Found by.** The tests of the operator's tools.

**Symptom.** After a crash, the same command exited 4, and the path had the key of a group that never existed.

**Cause.** Each attempt drew a new root key, and exported it to a new file before the commit.

**Fix.** `init` records the key's public half and the path in `setup-export` before the export. A repetition reuses a key that matches,
and replaces a file at that path that was left empty. It also deletes a `root.key` that an attempt without `--root-key` has left.

**Test.** `interrupted_init_reuses_its_exported_root_key_and_no_other_file`.

**Alternatives and wrong guesses.** Deriving the root key from `setup-seed` would put it on the disk that `--root-key` keeps it from.

**Cost.** One more synced file during `init`.
