# `gc` deletes a pin after a restore

**Found by** the tests of the operator's tools.

**How it showed.** A backup predated a pin. After the restore, an offline `gc` deleted the copy, and one lost disk then lost the file.

**Cause.** Only a copy without any record waited for the reconciliation. A stale record was trusted.

**Fix.** The database records the ctime of the identity file after a reconciliation. With another ctime, every complete cached copy is treated like one without a record. So is committed ciphertext beside the record of an output.

**Test.** `offline_gc_keeps_cache_and_eviction_frees_it_unless_the_data_directory_was_restored`.

**Rejected approaches and wrong guesses.** Making every `gc` and eviction wait for a reconciliation would keep an offline laptop from freeing space.

**Cost.** After a restore or the upgrade, no cache is freed before the first reconciliation. A block-level rollback, or a restore of only the database, keeps the ctime and is not detected.
