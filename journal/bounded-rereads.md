# Bounded rereads

## Problem

Every release made each remaining holder reread its copy, and any query did so once a verification was 5 minutes old. Simulated years reread
12 to 74 bytes for each byte sealed. After a partition of 6 hours, three storage devices had 191 rereads running and had not recovered 18 hours later:
a requester gave up after the time that 50 MB/s needs and began its next file, while the abandoned read continued.

## Options

| Option | Verdict |
|---|---|
| Trust every verification for 30 days | Took seed 45 from 39 to 2.4 bytes reread per byte sealed, in a run without corruption. A release could delete the last intact copy |
| Only bound the queue | Reasoned: ends the collapse, but not the ratio |
| **One fresh read for each release; recorded verifications for the others** | Chosen. The released copy is never the last intact one |

The 2.4 of the first row remained without any fresh read, probably because verifications were lost at each restart (not traced). So the level of the last check
is now in the copy's record, and its ctime in a record of the daemon. A recorded verification does not expire; the scrub covers decay, and its default rate
now finishes any store in 14 days. At 20 MB/s, 100 TB took 58 days.

- **The reread comes last.** A release first collects cheap receipts, and asks one holder for a reread only when they suffice. A release that cannot succeed
  therefore reads nothing again. It draws a new nonce first, or a late answer to its query would pass for the result.
- **`unseed`, `drain` and a lack of space** also need each remaining copy to have been read from its drive once. That keeps the existing test in which one of two remaining
  copies is corrupt since its fetch, and costs one read in the life of a pin. An automatic move does not demand it.
- **The queue is in the replica**, so the simulator runs it too. The daemon's semaphore is gone. A waiting read that nobody polls is dropped.
- **`Busy` does not end a release.** Treating it as a refusal would start a search for a successor, and so a transfer (reasoned). The releaser polls every 20 s for up to 15 minutes.

## Wrong guesses

- I expected one read for each release to stay below 3. The first version, together with the new third pins, gave 4 to 9 in simulated years: each replica
  of a move was a `Takeover` and was read on arrival, and a slow first fetch counted as no verification at all. [simulated-year.md](simulated-year.md) has the later figures.
- A review found that a reread was recorded for the device, so it survived the loss of that copy and a new fetch. It now belongs to the pin ID.

## Cost

After an automatic release, one of the two remaining copies may have media damage that only the scrub finds. A write by any program is still found, by the ctime.
