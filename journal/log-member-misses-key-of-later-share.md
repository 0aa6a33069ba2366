# An offline share silently omitted a new member

**Found by.** The tester of the log.

**Symptom.** A member joined while a laptop was offline. The laptop's next share became `saved`, and that member got exit 5.

**Cause.** A share is wrapped for the members that its device knows.

**Fix.** Partial. The log cannot tell that member from one who joined after the share, who must get no key. `status` on the
sharer names the files and the members until it reshares or restarts. It does so only if the device was isolated or syncing,
not if its whole site was cut off.

**Test.** `offline_sharer_reports_the_members_that_it_missed_and_gives_them_no_key_before_a_reshare`.

**Alternatives and wrong guesses.** Granting the key while the share is pending would also give it to a later joiner, and
comparing clocks would let a wrong clock do so.

**Cost.** None.
