# Restoring part of a bulk retraction split the index of a mixed group

**Found by.** A review of the fix of `log_restore_revives_whole_bulk_retraction`.

**Symptom.** After `restore` of one file, upgraded devices listed it, and those of `62e5c46` did not (I15).

**Cause.** Earlier releases ignore `RevokeRetractions`. They can void only a whole `Retract`, and only the sharer can retract the other files again, so no entry that
they understand has this effect. The log did not show a device's release.

**Fix.** This release publishes its `Machine` with a version of at least 2^32, which earlier ones accept and never reach. `restore`, `reject` and `remove` sign
nothing if they need that entry and a current device has no such `Machine`, or has just connected with an earlier release. The error names the devices, and
offers to undo the whole retraction.

**Earlier attempt.** The first fix refused only if the daemon had met such a device since its start. Refusing unless every device has answered would disable
the command in any large group. A new entry kind for the release would never be compacted by earlier ones, and would make them warn.

**Test.** `tests/scenarios/upgrades/partial_restore_keeps_one_index.py`, which fails without the fix.

**Cost.** One entry for each device at its upgrade. Such a restore has to wait until every device, also a sleeping one, has run this release or is removed.
[A rollback](upgrade-partial-restore-misses-rollback.md) does not show.
