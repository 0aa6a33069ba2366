# A holder that outlives its disk counts for ever

**Found by** the tests of durability.

**How it showed.** The volume with a holder's data directory failed with EIO. The daemon kept running, no repair began, and `at-risk` was empty. The next crash lost the file.

**Cause.** The holder noticed the loss, but its withdrawal is a `Holdings` entry, and an own entry entered the log only after its commit. It still answered pings.

**Fix.** While database writes fail, or one has been outstanding for 10 s, the replica publishes `Holdings` entries from memory. They only remove holdings whose content is gone. A later process treats such an entry like one that a restored disk has forgotten.

**Test.** `holder_that_cannot_write_its_database_withdraws_exactly_its_lost_copies`, with failing and with stalled writes.

**Rejected approaches and wrong guesses.** Ignoring pings would take 72 hours to have an effect, and would make a full disk start repairs. A new message would not reach earlier releases. Neither was built.

**Cost.** One exception to the rule that own entries are durable first, and one pass over the device's holdings each second while writes fail.
