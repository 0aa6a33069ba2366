# A torn copy from a live backup counts as a pin

**Found by** the tests of the operator's tools.

**How it showed.** A backup read a copy while it arrived, and got holes and a valid commit marker. After the restore it counted, and one crash lost the file.

**Cause.** The start trusted the marker. The ctime of the last verification was compared only for a receipt.

**Fix.** From 10 s after each start, every copy whose ctime is not the recorded one is reread, one at a time and without a rate limit. Pins go first, and among them those without a record.

**Test.** `copy_that_has_changed_since_its_verification_is_reread`.

**Rejected approaches and wrong guesses.** Withholding such copies until their reread was not built: moving a store of 100 TB would make the group repair all of it.

**Cost.** A restored or moved store is read once. [A later fix](restored-torn-copy-counts-until-reread.md) keeps a torn copy from counting until its turn.
