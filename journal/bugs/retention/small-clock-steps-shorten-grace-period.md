# Small clock steps shorten a grace period

**Found by** reading the code.

**How it showed.** It was not seen on a daemon. A clock that alternates between two values less than 10 minutes apart ends grace periods early.

**Cause.** Each step forward was credited as downtime, and each step back became the new reference.

**Fix.** A small step back keeps the old reference.

**Test.** `repeated_small_clock_steps_do_not_end_a_grace_period`.

**Cost.** Up to 20 minutes of real downtime are not credited.
