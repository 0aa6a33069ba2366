# A hung store is never withdrawn

**Found by** the tests of durability.

**How it showed.** With the store's FUSE server stopped, the pins counted indefinitely, and `status` had no warning.

**Cause.** The presence check awaited its thread without a timeout.

**Fix.** A monitor reads one block of another copy each minute, on one thread and, on Linux, past the page cache. After 20 s without a result, `status` warns, and reservations wait without blocking further threads. After the lower repair delay, all copies are withdrawn.

**Test.** `hung_store_is_reported_and_its_copies_are_withdrawn_only_after_the_repair_delay`.

**Rejected approaches and wrong guesses.** A timeout on the presence check itself was not built. That check takes the store's locks, which a healthy exFAT volume can hold for minutes while it extends a file, and the page cache can answer it.

**Cost.** One read a minute, which can keep an external disk from spinning down.
