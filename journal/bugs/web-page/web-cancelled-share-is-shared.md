# A cancelled share was shared

**Found by.** A test of the web page, in Chromium.

**Symptom.** With the daemon suspended, the user chose Share and Cancel, and reloaded. The daemon shared the file when it
resumed.

**Cause.** The request waited in the socket, and only the page that had sent it could retract the share.

**Fix.** The page sends the request only after the daemon has answered another one. If the daemon stops between the two, a
notice says that the share is not cancelled yet, and after a reload that it could not be cancelled.

**Test.** `test_share_that_is_cancelled_while_the_daemon_is_suspended_is_not_sent` and
`test_cancellation_that_a_reload_interrupts_is_reported`.

**Alternatives and wrong guesses.** Retracting by name after the reload could hit another share.

**Cost.** One local round trip for each share.
