# A holder with a bad sector is never replaced

**Found by** the tests of the core.

**How it showed.** A holder repaired a piece into the same bad sector every 2 s. No other device took a pin, and one crash lost the file.

**Cause.** Each repair announced the pin before its reread, which restarted the other holder's delay of 3 s.

**Fix.** After damage that a repair has not cured, the pin stays withdrawn until a reread succeeds, and the device refuses requests for that file.

**Test.** `holder_whose_repairs_stay_damaged_is_replaced`.

**Rejected approaches and wrong guesses.** Withholding every repaired pin until its reread would keep a large store that returns from an outage uncounted for days.

**Cost.** The first repair is still announced during its reread. `status` has no warning for the drive.
