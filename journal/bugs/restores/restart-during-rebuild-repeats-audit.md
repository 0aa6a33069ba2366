# A restart during a rebuild repeated audit records

**Found by.** The second series of tests of the operator's tools.

**Symptom.** A daemon lost its database, and restarted before it had reached the group. `audit` then recorded every live share again.

**Cause.** The filter for repeats was on only if the database had no entry at the start, and the first start inserts the contacts.

**Fix.** It uses the same test as readiness: the database has no `Machine` or `Holdings` entry.

**Test.** `tests/scenarios/restores/audit_has_no_duplicates_after_interrupted_rebuild.py`.

**What remains.** A restart in the middle of the catch-up itself still repeats the records of the remaining entries.

**Cost.** None.
