# A fetch under a snapshot waited over 90 s, and evicted more cache

**Symptom.** `btrfs_loses_no_more_cache_than_the_missing_space_even_under_a_snapshot` timed out once on a busy machine. Its fetch
has to exit 7 after 45 s. Load was not the cause: with a pause of 36 s before the copies are cached, the fetch evicted another
10 MiB after 89 s. With 20, 28 or 44 s, it ended after 46 s.

**Cause.** `PendingFrees` ignores a gain of capacity for 45 to 90 s after new copies, because Btrfs reports allocations late. An
eviction of 10 MiB had been freed in that time. The fetch evicted another 10 MiB, which the snapshot kept. Once the new copies were
old enough, the first gain covered half of both deletions, and counted as evidence that the volume was freeing the rest. The ledger
waited another 45 s, forgot the pending bytes, and evicted again.

**Fix.** A gain that preceded the last deletion is no evidence about it. The pending bytes end once later gains cover half of them.

**Test.** `gain_before_a_deletion_does_not_show_that_its_blocks_are_being_freed`, which fails without the fix. With the fix,
the end-to-end test passed with pauses of 32, 35, 38 and 41 s.
