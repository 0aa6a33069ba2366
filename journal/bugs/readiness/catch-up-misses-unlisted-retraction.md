# A catch-up missed a retraction that was superseded between two listings

**Found by.** The second series of tests of the core, in a review of the fix of `core_catch_up_misses_superseded_retraction`.

**Symptom.** A laptop caught up over a slow link while the sharer retracted other files. It became `ready`, and fetched a retracted cut.

**Cause.** The peer compacted the retraction before the session listed its range. The successor was in a range that had been equal, so the session
saw neither, and no omission.

**Fix.** The responder remembers each peer's session, and pushes the retractions that have superseded others before its next listing. The requester
finishes only after it has applied them.

**Test.** `catch_up_receives_the_successor_of_an_entry_that_is_compacted_between_two_listings`, and
`tests/scenarios/readiness/catch_up_includes_superseded_retraction.py`.

**Alternatives and wrong guesses.** Answering from a snapshot makes each superseded `Holdings` entry an omission, and comparing each listing with
its parent's fingerprint fails at every insertion. In a busy group, both would repeat sessions without end. Neither was built.

**Cost.** A few further copies of a retraction. A catch-up from a device of an earlier release still has the bug.
