# Lost copies are reported as pinned

**Found by** the second tester of the operator's tools.

**How it showed.** After a store was replaced by a smaller one, `status` showed more pinned than stored bytes.

**Cause.** The sum included the pins that the store has lost and has no room for.

**Fix.** It excludes them, as the ledger does.

**Test.** `tests/reproductions/fixed/operator2_lost_copies_reported_as_pinned.py`.

**Cost.** None.
