# Restoring part of a bulk retraction splits the index of a mixed group (partly open)

**Found by.** A review of the fix of `log_restore_revives_whole_bulk_retraction`.

**Symptom.** After `restore` of one file, upgraded devices listed it, and those of `62e5c46` did not (I15).

**Cause.** Earlier releases ignore `RevokeRetractions`. They can void only a whole `Retract`, and only the sharer can retract the other files again, so no entry that
they understand has this effect.

**Fix.** Partial. `restore`, `reject` and `remove` sign nothing if they need that entry and the daemon has met a device of an earlier release. The error names the devices, and
offers to undo the whole retraction.

**What remains.** The log does not show a device's release. One that has not connected since the admin's daemon started keeps the file retracted until its upgrade. Refusing
unless every device has answered would disable the command in any large group.

**Test.** `tests/reproductions/open/upgrade_partial_restore_splits_index.py` is expected to fail. Its control shows the refusal.

**Cost.** Such a restore has to wait for the upgrade, within the grace period.
