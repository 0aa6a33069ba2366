# The web page in states other than the normal one

**Problem.** Trials on real daemons found 16 faults in the page. Most had one of four causes: the page showed its last reply
as the present, it compared names instead of IDs, it repeated messages written for the command line, or it reported an
outcome only in the view that lists it. The alternatives below were rejected by reasoning, and none was measured.

| Decision | Alternatives, and why not |
|---|---|
| A poll that is 4 s overdue marks the page as disconnected, and stays open. One CSS rule hides every state, rate and progress bar | Aborting the poll adds a connection to a suspended daemon's backlog each time. Hiding the whole view loses the focus and the scroll position after a short stall |
| `daemon-messages.js` rewords options, commands and IDs, and skips quoted text | Error codes with parameters would survive a change of wording, but every refusal in the daemon would have to change. The tests use real refusals, so a change of those fails them; the other patterns are untested |
| `GET /v1/page/file-access` answers for the selected file | A field in the file list would cost a key derivation per row, and equal indexes would no longer give equal lists |
| Cancel in the share dialog waits for the reply and retracts | Aborting the request races with the offer, and the page would never learn the file ID. The page waits for the catch-up itself, so Cancel during that wait shares nothing |
| The second click of a double click is ignored on all buttons | Disabling the clicked button does not help: the second click reaches the next row's button |
| Notices come from polling the queue, at most once per 2 ms per job | A stream of events would be cheaper, and the API has none yet |

**Wrong guess.** The unmount test first expected the job's reason to say "not mounted". A running fetch can fail on its
next write, before the poll of the volume, and then says "No such file or directory".

**Firefox.** Playwright 1.66.1 launches Debian's Firefox ESR 153.9 through the `moz-firefox` channel, but cannot create a
context: Firefox lacks the command `emulation.setMediaFeaturesOverride`. Setting the four media options to `"null"` does not help.
