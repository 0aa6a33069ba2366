# A share stayed pending after its sharer's database was restored

**Found by.** The review of the checks, in the simulators.

**Symptom.** In seed 3872 of the fault simulator at `79d07f7`, a device removed another, shared a file and got a restored database.
Three devices fetched the copy, and none pinned it.

**Cause.** The `Share` had spread, but not the `Rekey` under which its key is wrapped. Nobody can read such a file, and a holder pins only once it has that
entry. The sharer counted its complete copy as a source, and waited.

**Fix.** A copy is a source only while the log has the epochs of its key, or if another device has pinned it. So the share fails 30 s after the sharer is ready, and
leaves its stack like any lost one. It resumes if the `Rekey` arrives.

**Failed attempt.** At first the failed version stayed the latest, because the sharer pinned its copy again as the last one. That pin stays, but does not count in `is_share_lost`.

**Test.** `share_whose_rekey_is_lost_fails_until_the_rekey_returns`. The seed was not rerun, because the seeds that show it change with the protocol.

**Alternatives.** A direct wrap to the sharer would save the key, but not the list of those who are entitled to it. A retraction could hit a file that sleeping devices have saved.

**Cost.** The sharer has to share the file again.
