# A reinstated device keeps stale holdings

**Found by** the tests of the core.

**How it showed.** A suspended device ran `gc`. After `reject` it was still listed as a seeder.

**Cause.** It could not sign the change, and dropped it.

**Fix.** A device publishes all of its registers when it becomes current again.

**Test.** `tests/scenarios/removal/reinstated_device_updates_holdings.py`.

**Cost.** None.
