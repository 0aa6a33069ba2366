# The dialog of a removal promised to keep files that it lost

**Found by.** A test of the web page, in Chromium.

**Symptom.** "The group keeps" named files that a forced removal lost or an undo period voided. Admitted members and
`unreached_devices` were never shown.

**Cause.** The text came from the member's list of files.

**Fix.** The preview has `lost_files`, and warns of devices that cannot receive the removal. The dialog shows the lost,
voided, restored and kept files and the admitted members. Notices name `unreached_devices`.

**Test.** `test_removal_shows_lost_files_and_admitted_members_before_it_can_be_submitted` and
`test_removal_of_a_stolen_device_undoes_its_recent_shares`.

**Alternatives and wrong guesses.** Asking the holders can take a minute, so the preview uses the log. It counts a dead
holder that is still listed.

**Cost.** A preview reads every live file once.
