# The page kept states after their cause, and acted twice on one input

**Found by.** A test of the web page, in Chromium.

**Symptom.** A retraction elsewhere did not reach "Recent shares", the player, the selection or a paused job. Notices
outlived their failures, a stopped daemon left an earlier visit's data, and two jobs of one card showed one job's progress.
Closed players used up the connections. A held Enter or a double click on a dialog acted twice, and a hidden invalid input
blocked an invitation.

**Cause.** The page rendered these once, and did not relate an input or a request to the dialog that it began in.

**Fix.** The page asks `page/file-access` for retractions, removes notices with their causes, hides a view that it could not
refresh, aborts the request of a closed player, and ignores repeated input. Jobs that select different items of one share
show no numbers, because the daemon reports one transfer for each file.

**Test.** The last four tests of `tests/browser/test_races.py`. They do not cover the player's message, the hidden input or
the two jobs.

**Cost.** One local request each second while a player is open.
