# `doctor` misses copies of another owner

**Found by** the tests of the operator's tools.

**How it showed.** After `sudo cp`, no copy could be opened or repaired, and `doctor` exited 0.

**Cause.** The store's check only created a new file.

**Fix.** The store remembers the copies that denied access, and its check fails with the correction while one still does.

**Test.** `tests/scenarios/store/doctor_reports_unopenable_copies.py`.

**Rejected approaches and wrong guesses.** Replacing such a file could delete the last copy.

**Cost.** None.
