# A storage device without its database counted as a quorum

**Found by.** The second series of tests of the core, in a review of the fix of `known_stale_pair_serves_retracted_cut`.

**Symptom.** In a cut-off site, the only storage device started without `entries.redb`. It made a stale laptop `ready`, which fetched a retracted cut.

**Cause.** Every syncing peer counted toward a quorum, and a summary did not show that its sender was empty.

**Fix.** A device that started empty sends a root of zeros until it has reached the group. It does not count, for others or for itself, if the log
has a `Machine` entry of it. If every device of the group answers, that is a quorum in any case.

**Test.** `storage_device_that_has_lost_its_database_is_no_quorum`, and `tests/scenarios/readiness/emptied_storage_device_is_no_quorum.py`.

**Alternatives and wrong guesses.** Excluding every empty device would keep a new group from starting without its founder. A new device has forgotten nothing,
so it counts. A new field in the summary would break earlier releases.

**What remains.** Once such a device has copied a stale peer's log and restarts again, it counts like any stale device.

**Cost.** A majority that includes such a device reports `isolated` until more devices start.
