# `remove` lost a retracted file because the admin's own grace period was short

Found by a test that tried to break an earlier fix.

## How it showed

The admin's device had a shorter `grace_period` than the last holder of a retracted file, which was off. `remove` exited
0, and `recover` failed.

## Cause

The check dropped retractions that were older than the local setting. The log has neither a holder's setting nor its
deadline.

## Fix

If a silent target announces pins of such files, the check asks up to 8 other devices for their settings, in the query of
[the late witness's fix](remove-trusts-late-witness.md). If all that
answer have a longer one than the admin's device, it uses the shortest of those. If nobody answers, the admin's
setting applies as before.

## Other attempts and what remains

Counting every pin that a stopped device announces would refuse the removal of each laptop that was off when a file
expired, which is the usual case. So would the longest setting of any device, in a group with one archive that keeps files
for months. Asking whether the file has expired on the others needs no new query, but a device that slept through the
retraction would then block a removal in a group with one setting.

That still missed a holder whose setting is longer than that of the admin's device and of some answering device. Only the holder knows its
setting, so it now publishes it in a `GracePeriod` entry, and the check uses the longest of the three periods.

| Option | Why not |
|---|---|
| Every device publishes its setting | Earlier releases would all warn of a newer format after the first upgrade. Without an entry, the default applies |
| The published setting replaces the other two | It would end [a harmless refusal](remove-applies-grace-period-of-only-witness.md), but miss a pin that has inherited a longer period from its sender |
| A compacted register | Earlier releases keep every unknown entry, so the sets would differ for ever. A process therefore publishes at most once, or two clones would fill the log |

A stopped holder that runs an earlier release counts with at least the default, and is still missed if its setting is longer.

## Test

`removal/ignores_shorter_grace_period_of_admin.py`, which fails without the fix, and its control.
`removal/honors_longer_grace_period_of_holder.py` failed before the entry existed.

## Cost

One more query of other devices in such a removal, which takes up to 10 s if they are silent. A target that has the admin's
short setting, in a group with a longer one, needs `--force` or a start until the longer period has ended.
