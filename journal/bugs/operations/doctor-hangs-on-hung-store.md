# `doctor` hangs with the store

**Found by** the second series of tests of the operator's tools.

**How it showed.** It printed nothing and never ended while the volume of the store hung.

**Cause.** The command inspected the path of the store on its main thread.

**Fix.** That check runs on a thread of its own, and is an error after 10 s.

**Test.** `tests/scenarios/store/doctor_reports_hung_store.py`.

**Cost.** None.
