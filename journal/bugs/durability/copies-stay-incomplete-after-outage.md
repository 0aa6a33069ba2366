# Copies stay incomplete after an outage of the store

**Found by** reading the code.

**How it showed.** It was not seen on a daemon. Copies of retracted or unseeded files stayed incomplete until a restart.

**Cause.** Only a fetch completed a withdrawn copy, and none runs for those files.

**Fix.** The presence check reports a copy that is committed in two consecutive passes. A pin is then reread.

**Test.** `copy_that_no_fetch_repairs_is_complete_again_after_an_outage`.

**Cost.** Each pass also inspects the incomplete copies.
