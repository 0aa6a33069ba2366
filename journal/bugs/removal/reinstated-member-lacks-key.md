# A restart of the sharer lost the keys that it owed

**Found by.** It was a limit that the documents admitted, and a test reproduced it.

**Symptom.** A sharer regarded a stolen admin's removal as valid, shared a file and restarted. The reinstated member never
got that key.

**Cause.** The share numbers that omitted the member were only in memory.

**Fix.** They are a local record, written in the transaction of the share or reshare.

**Test.** `sharer_that_restarts_while_it_regards_a_removal_as_valid_passes_the_key_on_after_the_rejection`.

**Alternatives and wrong guesses.** A `Withhold` for each run would stay in every log for good.

**Cost.** One small write in each run that shares while a removal by an admin is not finalized. A lost database loses the
record.
