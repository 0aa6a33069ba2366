# A fetch failed although its key was on the way

**Found by.** A test without a script.

**Symptom.** For 2 to 6 s after `reject`, a reinstated member's fetch exited 5 and asked for a `reshare`.

**Cause.** The sharer delays its grants, and a fetch waited only for missing epochs.

**Fix.** A fetch also waits if a `Withhold` of the sharing device names its member, and the sharer has a current device.

**Test.** `reinstated_member_gets_the_key_that_a_sibling_of_the_sharer_has_reshared` checks `Log::is_key_owed` before and
after the rejection. The wait was not timed on daemons.

**Cost.** Such a fetch waits for as long as the sharer's devices are off.
