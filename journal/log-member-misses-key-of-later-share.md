# An offline share silently omitted a new member

**Found by.** The tester of the log.

**Symptom.** A member joined while a laptop was offline. The laptop's next share became `saved`, and that member got exit 5.

**Cause.** A share is wrapped for the members that its device knows. The log cannot tell that member from one who joined after the share, who must get no key.

**Fix.** Durations can. When the admission of a member arrives, a device that has shared in this run asks the inviter and four others for how long they have
known it. That is a lower bound, from a monotonic clock. If it exceeds the age of a share by both the uptime and the wall clock, the member joined first. The device
then signs a `Withhold`, and the existing grants give the key to that member only. A witness counts only if the sharer knew it at the share, so it has the key itself.

**Test.** `key_is_owed_only_if_an_earlier_device_has_known_the_joiner_for_longer_than_either_clock_shows`, and
`tests/reproductions/fixed/log_member_misses_key_of_later_share.py`, which fails without the fix and checks that a later joiner gets no key.

**Earlier attempt and wrong guesses.** The first fix only made `status` name the files and the members, which it still does where there is no such evidence. Granting the key while the share is pending
would also give it to a later joiner, and comparing the times of two clocks would let a wrong one do so.

**Cost.** After each admission of a member, five requests from each device that has shared since its start. A permanent `Withhold` for each member that was missed.
[A restart](log-restarted-sharer-omits-earlier-member.md) loses the evidence.
