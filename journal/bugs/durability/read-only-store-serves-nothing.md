# A read-only store serves nothing

**Found by** the tests of the operator's tools.

**How it showed.** After a read-only remount, every intact copy was withdrawn.

**Cause.** Copies were always opened for writing.

**Fix.** A copy that cannot be opened for writing is opened for reading.

**Test.** `tests/scenarios/store/read_only_store_serves_copies.py`.

**Cost.** Such copies count as pins while they are readable, so the operator has to drain the device.
