# "Reject" covered changes that its dialog did not show

**Found by.** A test of the web page, in Chromium.

**Symptom.** Rejecting one device's row also rejected the row of a removed device that it had admitted. The notice said
"Rejected" or "Confirmed" even without an effect.

**Cause.** The page grouped the effects by author, but a rejection covers admitted devices. It ignored the reply.

**Fix.** The dialog lists what the daemon reports for that target, and the notice compares the reply with that list. A
suspended device is told from a suspended member.

**Test.** `test_rejection_shows_the_changes_of_admitted_devices_and_reports_its_effect`.

**Cost.** One request before the dialog opens.
