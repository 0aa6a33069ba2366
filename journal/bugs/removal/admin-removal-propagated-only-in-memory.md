# An admin's removal counted as propagated from memory

**Found by.** The second series of tests of the core, in a review of the fix of `leads_propagated_only_in_memory`.

**Symptom.** `remove` of an admin reported `is_propagated` while the neighbours' volumes were full. After their restart, that admin got new keys.

**Cause.** A device returned an entry only after its commit if the peer was its author. The root key is no peer.

**Fix.** An entry of the root key is pushed to no peer before its commit.

**Test.** `removal_by_the_root_key_is_propagated_only_once_another_disk_has_it`.

**Cost.** Such entries wait for one sync on each hop of gossip, and leave a full device only by reconciliation.
