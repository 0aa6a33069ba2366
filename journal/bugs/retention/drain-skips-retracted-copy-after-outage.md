# `drain` skips a retracted file after an outage of the store

**Found by** the second series of tests of the operator's tools.

**How it showed.** A store returned intact after a long outage. `drain` reported that the machine could be retired, although it had the last copy of a recoverable file.

**Cause.** The outage made the copy incomplete, nothing completed it again, and `drain` ignores incomplete pins of retracted files.

**Fix.** [The presence check completes it](../durability/copies-stay-incomplete-after-outage.md). Until then, and during the outage, `drain` waits for it.

**Test.** `drain_waits_for_a_retracted_pin_that_an_outage_has_withdrawn` and `tests/scenarios/drain/hands_over_retracted_copy_after_outage.py`.

**Cost.** On a device whose store stays disconnected, `drain` waits until the grace periods of such files end.
