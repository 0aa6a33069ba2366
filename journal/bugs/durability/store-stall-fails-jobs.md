# A stall of the store fails jobs

**Found by** the test of the fix for [a hung store](../volumes/hung-store-is-never-withdrawn.md).

**How it showed.** After a stall of 20 s, each job that started failed for good. Before that fix, it waited and completed.

**Cause.** Reservations failed while the store was marked as hung.

**Fix.** They wait until it responds, without taking a thread.

**Test.** `tests/scenarios/jobs/survives_store_stall.py`.

**Cost.** A job waits for as long as the store hangs.
