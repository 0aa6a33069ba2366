# A version whose only copy was lost stayed the latest

**Found by.** The check of a recorded history.

**Symptom.** The sharer's store was emptied between sealing and `saved`. The sharer reported `failed`, but elsewhere `fetch --latest`
waited for that version without end.

**Cause.** The failure was only a local record. `Abandon` cannot carry it, because a `Share` supersedes that.

**Fix.** The sharing device signs the new entry `Loss`, and reverses it if the copy returns. The version leaves its stack while that entry
counts and no device lists a copy. Playback addresses end then, and so does a waiting `fetch --latest` after 30 s without progress.

**Test.** `version_whose_only_copy_is_lost_leaves_the_stack_until_the_copy_returns`, and
`tests/scenarios/versions/latest_skips_failed_version.py`.

**Alternatives and wrong guesses.** An automatic retraction needs no new entry. But a share resumes when an unplugged drive returns, and a
sharer that was restored from a backup could retract a saved file. Ending every fetch of the file would cancel one that has all pieces
and is only verifying them. Neither was built.

**Cost.** A new entry kind, which is never compacted. Earlier releases ignore it, list the same files, and keep waiting. The file stays
listed until its sharer retracts it, and a fetch of its ID waits for a seeder.
