# Staged plaintext stays after a lost store

**Found by** reading the documents, which stated it as a limit.

**How it showed.** After a crash and the loss of the store, the plaintext of an interrupted fetch stayed in a hidden directory until the next fetch there.

**Cause.** The only record of a staging was in the store.

**Fix.** Its header is also written to `stagings/` in the data directory. A start removes each staging of which only that is left.

**Test.** `staging_is_found_after_the_store_was_lost`.

**Cost.** One more synced file for each fetch. A staging still stays if the data directory is lost too, or if its directory moves to another parent: finding that would take a search of the whole volume.
