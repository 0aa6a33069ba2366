# `is_propagated` is true for an entry that no other disk has

**Found by** a test of an earlier suspicion.

**How it showed.** With both neighbours' volumes full, `retract` reported `is_propagated`. After their restart, the retracted cut was fetched.

**Cause.** The author takes any `Push` of its entry as proof of storage, and peers answered from memory.

**Fix.** A device pushes an entry to its own author only after the commit that stores it, like a receipt. Gossip to other devices does not wait.

**Test.** `retraction_is_propagated_only_once_another_disk_has_it`.

**Rejected approaches and wrong guesses.** A flag in `Pull` would leave an unrequested `Push` as false proof. A new acknowledgement would never come from earlier releases.

**Cost.** The reply waits for one sync. A neighbour of an earlier release still answers from memory.
