# The only copy of a file waits for hours to be repaired

**Found by** the simulated year, as `RepairLate` in seed 0 at `79d07f7`. A second reading of the tests traced it.

**How it showed.** A removed machine had uploaded the last copies of two files, whose other holders had died. The only machine with room answered `Available` three times for each file, with 14, 8 and 8 running fetches. It was asked to store one of them after 5.5 hours, at 7 fetches.

**Cause.** The dead holders were not overdue yet, so the repair asked for more pins than the file requires, and `apply_step` made its search optional. Such a precaution skips a device with 8 fetches, backs off for up to an hour, and uses no reserve. But a rescue shows that no listed holder confirms a copy.

**Fix.** The search of a copy that has a `rescue_time` is never optional. No simulated year has run with this fix.

**Test.** `rescued_copy_is_repaired_onto_a_busy_device`. Without the fix, it passed with 7 fetches and failed with 8.

**Wrong guesses.** The first guess was a saturated link, which the deadline already allows for. The next was a search that gives way after 2 s while it awaits sleeping devices.

**Cost.** Such a repair may use a reserve, or displace a spare pin, although the silent holders are only asleep.
