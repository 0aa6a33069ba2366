# The fault test's checker could not see some bugs

Found by a review that compared the checks with their history. Another review, independent of the product's fixes, restored them.

| Check | Weakness | Now |
|---|---|---|
| `copy_counts`, `repairs`, `last_pins` | Any committed copy counted, so a pin that ended too early was hidden by the cache that it left | A copy counts only if the local record in its device's entry database has a pin |
| `pending_shares` | A pending share became `untracked` if its sharer was damaged or gone, or answered exit 6 | A damaged sharer has to resolve it too. Only a destroyed disk may forget it. A listed file without a sharer must get its pins or be in `at-risk` |
| `refusals`: `must_have_key` | No key was expected for a file that was shared or reshared during a suspension | It is expected unless the sharer is removed or loses its disk before the reinstatement, since only the sharer passes it on |
| `refusals`: exit 6 | Allowed while a sharer's removal had arrived without its share | Removed, because the fetch now waits |
| `refusals`: a rejected `reshare` | Grants no key | Kept. A thief's reshare must grant nothing, and the exemption needs both an unconfirmed entry and a `reject` that covers its device |
| `rejections` | No late retraction had to be undone if two members were removed at once | It has to be if a remaining device pins the file |
| `output_directories`: `may_leave_staging` | A device that had lost its store could keep a staging, unless it happened to fetch again | The tool now makes it fetch again. Erased devices, clones and the directories of lost jobs stay exempt, since no daemon knows of them |
| `deltas` | Only the median device counted, which hid a ratio of 7.6 | Every device counts, after the copies of other files that it stored meanwhile are subtracted |

## Tests

`faulttest/tests` has a failing and a passing history for each changed check, and reads the pins of an archived data directory.

## Attempts and wrong guesses

- No command lists a device's pins, and the audit after a power loss runs while the daemons are down. So `database.py` reads the redb file. redb can write its header before the pages, so the reader checks every page's checksum, and falls back to the previous commit.
- Requiring a fetch in flight at the loss of the store would not have tightened `may_leave_staging`, because under load there always is one.
- The first `volumes` run failed `retirements` four times, because the tool looked for `removed_devices` outside `fleet`. Its history shows the right verdicts. It was corrected, and run again with the same seed.
- One `turnover` run (seed 7) ended early, because a client deleted its ticket while the tool deleted that data directory. The deletion is now repeated. No other check failed in its 941 s; it was not run again.

## What the restored checks found

Only [storage devices that receive a whole version](bugs/versions/replica-receives-whole-version.md). No run left a staging, so the probe for that has not run on real daemons.

## Runs

[faulttest/README.md](../faulttest/README.md#result) has the latest runs. Every scenario ran at `46d8ac8`, where only `deltas` failed, and five passed at `34fb5e2`. Between those, a build with the fixes of stores, the log and retracted files passed
`random` with 36 daemons (1,140 s, 404 faults), `turnover` seed 9 (1,155 s, one reinstatement), `versions` seed 1, `outputs` seed 1, `volumes` seed 0, `theft` seed 2 and `relays` seed 1.
