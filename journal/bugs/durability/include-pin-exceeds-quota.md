# A pin counts at the size of a running `--include`

**Found by** the check of a recorded history.

**How it showed.** With a quota of 1 MiB, a device pinned a directory of 8.4 MB while it fetched one item of it.

**Cause.** The selection's size was in the file's record, and took precedence over the log's.

**Fix.** A record without ciphertext takes its size from the log. At the start, a committed copy's header corrects a wrong record.

**Test.** `pin_that_is_requested_during_a_partial_fetch_counts_with_the_size_of_the_share`.

**Cost.** None.
