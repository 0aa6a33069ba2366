# An offline share silently omitted a new member (open)

**Found by.** The tests of the log.

**Symptom.** A member joined while a laptop was offline. The laptop's next share became `saved`, and that member got exit 5.

**Cause.** A share is wrapped for the members that its device knows. The log cannot tell that member from one who joined after the share, who must get no key.

**State.** `status` on a sharer that was offline names the files and the members, also after an offline `reshare` or a restart before the catch-up, and `reshare` gives the key. The fix below
[leaked keys after a pause](paused-sharer-gives-key-to-later-joiner.md) and was undone. That file shows why no fix can keep B14, which outranks M5.

**The undone fix.** It compared durations. When the admission of a member arrives, a device that has shared in this run asks the inviter and four others for how long they have
known it. That is a lower bound, from a monotonic clock. If it exceeds the age of a share by both the uptime and the wall clock, the member joined first. The device
then signs a `Withhold`, and the existing grants give the key to that member only. A witness counts only if the sharer knew it at the share, so it has the key itself.

**Test.** `tests/scenarios/keys/xfail_earlier_member_gets_key_of_offline_share.py` is expected to fail. It also checks that a later joiner gets no key.

**Wrong guesses.** That the larger of the uptime and the wall clock bounds the age of a share. Granting the key while the share is pending
would also give it to a later joiner, and comparing the times of two clocks would let a wrong one do so.
