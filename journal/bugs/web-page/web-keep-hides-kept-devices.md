# "Keep" kept more devices than the dialog showed

**Found by.** A test of the web page, in Chromium.

**Symptom.** A had admitted B, and B had admitted C. Removing A with only "Keep B" ticked also kept C.

**Cause.** Keeping a device keeps those that it admitted, and the dialog requested its preview only once.

**Fix.** The dialog requests a preview for each change of its options, and shows C as kept. A submission that overtakes the
preview removes nothing.

**Test.** `test_kept_device_shows_the_devices_that_stay_with_it`.

**Alternatives and wrong guesses.** Removing C with a second request would not be atomic, and would differ from `remove
--keep`.

**Cost.** Removing C but not B takes a second removal.
