# An idle daemon kept its store's drive spinning

**Cause.** [The store monitor](hung-store-is-never-withdrawn.md) read one block past the page cache every minute.

**Fix.** It still inspects the store every minute, which finds an unplugged volume or a hung server, and which a local drive's cache answers. It reads the drive only while a
copy is open, after a failed read, and after an idle period. That period is the delay after which others replace the copies of a machine that is normally on, less the outage delay: 5 hours by default,
and none for a storage device. Each receipt and each answer to a survey first reads the drive, unless that has answered within a minute.

**Cost.** A workstation's local drive that dies while it is idle is withdrawn after up to 6 hours instead of one. Until then, `status` on other devices counts its pins, as it does for a machine that is off.

**Test.** `store/idle_drive_is_read_only_for_an_answer`.
