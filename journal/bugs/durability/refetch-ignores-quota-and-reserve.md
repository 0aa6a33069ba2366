# A lost store is fetched again beyond its limits

**Found by** the tests of durability.

**How it showed.** A device with a new, smaller store fetched all of its former pins, until the volume had 0 bytes free.

**Cause.** The ledger counted each record as allocated, so its fetch skipped every check.

**Fix.** A record whose ciphertext is missing at the start takes no space. After the reconciliation it is admitted like a new replica, or tried again each minute. The other holders replace a pin that does not fit.

**Test.** `lost_store_is_fetched_again_only_within_the_quota`.

**Rejected approaches and wrong guesses.** Only delaying the fetch would have left the missing bytes in the ledger, where they would refuse the user's own fetches.

**Cost.** A pin that had been placed in the reserve does not return by itself.
