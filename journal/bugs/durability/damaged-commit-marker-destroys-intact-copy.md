# A damaged marker destroys an intact copy

**Found by** the tests of the core.

**How it showed.** One bit flipped in the last copy's commit marker. The daemon truncated the record before it, with the only tags of its pieces.

**Cause.** Records without a valid marker passed for a torn append.

**Fix.** They are kept until the next append, and a repair restores each piece whose data matches its hash. A damaged marker within the log is skipped.

**Test.** `pieces_behind_a_corrupt_marker_are_restored_without_another_copy` and `tests/scenarios/store/damaged_commit_marker_keeps_intact_pieces.py`.

**Rejected approaches and wrong guesses.** The fix for [an unreadable log](unreadable-piece-log-stops-scrub.md) recognized damage by an intact last marker, and so missed this.

**Cost.** None.
