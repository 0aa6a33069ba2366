# A flipped bit costs the rest of a piece log

**Found by** reading the code.

**How it showed.** It was not seen on a daemon. The first repair truncated the log at a damaged record, with the tags of all later pieces.

**Cause.** The replay ended at the first invalid frame.

**Fix.** It searches up to 256 KiB further for the next valid frame, and skips unreadable blocks. A repair restores each piece of those records whose data matches its hash.

**Test.** `pieces_behind_a_corrupt_record_are_restored`.

**Cost.** The pieces of the damaged record, at most 1,024, still need another copy. Each replay of a damaged log repeats the search.
