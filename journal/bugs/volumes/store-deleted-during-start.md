# A daemon exited when its store was deleted during its start

**Symptom.** The fault test (`random`, 14 daemons, seed 2) reported one crash: `cannot open directory ".../store"`. `delete_store` had
followed a power loss of the group by 2 ms. No data was lost, and the next start created the store.

**Cause.** Opening the store syncs every copy and then the directory. A running daemon creates a deleted store again, but this step did not.

**Fix.** If that sync fails and the directory is gone from a volume that is still present, the store is created again by the same rule.

**Test.** `store_that_is_deleted_while_it_opens_is_created_again`, which fails without the fix.
