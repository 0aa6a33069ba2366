# Lost copies are reported as pinned

**Found by** the second series of tests of the operator's tools.

**How it showed.** After a store was replaced by a smaller one, `status` showed more pinned than stored bytes.

**Cause.** The sum included the pins that the store has lost and has no room for.

**Fix.** It excludes them, as the ledger does.

**Test.** `tests/scenarios/store/lost_copies_are_not_reported_pinned.py`.

**Cost.** None.
