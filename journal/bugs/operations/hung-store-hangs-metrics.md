# A hung store hangs the metrics, and then the daemon

**Found by** the second series of tests of the operator's tools.

**How it showed.** While the volume of the store hung, each scrape took a thread. After about 510, `status` no longer answered.

**Cause.** The metrics measured the volume without a timeout or a bound on threads.

**Fix.** They share the single thread and the timeout of the health check, and omit `store_free_bytes` without a result.

**Test.** `tests/scenarios/store/metrics_answer_while_store_hangs.py`.

**Cost.** A scrape takes 4 s while the store hangs.
