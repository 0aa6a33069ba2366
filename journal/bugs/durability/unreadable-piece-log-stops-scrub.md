# An unreadable piece log stops the scrub

**Found by** the tests of durability.

**How it showed.** One block of a piece log returned EIO on Btrfs. `scrub` exited 1 there, and the unusable copy still counted.

**Cause.** A read error in the log or the header was an I/O error and not damage. Every refetch would have failed with it too. By reading, a flipped bit had the opposite fault: opening the copy truncated its log.

**Fix.** An unreadable header is rewritten like a corrupt one, as a whole page. An unreadable or corrupt record ends the replay, so the copy is uncommitted. Its log is truncated only when a repair has pieces to record, and is replayed again at each open until then. `scrub` continues after any error.

**Test.** `unreadable_log_is_damage_and_is_not_truncated` and `damaged_log_is_uncommitted_but_kept_until_a_repair_writes`.

**Rejected approaches and wrong guesses.** Treating EIO like a torn record is one line, but a transient error would then destroy the tags of what may be the last copy.

**Cost.** The presence check replays the log of a copy that is known to be damaged.
