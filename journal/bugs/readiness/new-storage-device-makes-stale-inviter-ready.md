# A stale admin became `ready` by admitting new devices

Found by a test that tried to break an earlier fix.

## How it showed

An isolated admin admitted the first storage device, and then fetched a retracted cut without a warning.

## Cause

A new device counted towards a quorum, although it knows only what its inviter knows.

## Fix

A device stores that it has not been up to date since its database was empty, and reports that in its summary. The
responders must also be a quorum of the group without such devices (`sync/quorum.rs`).

## Other attempts and what remains

Leaving out only the new devices that answer would be simpler, but a founder who restarts before its invitees first
start would then need every one of them. So a silent device without a `Machine` is new too. A log that is older than a
device's first `Machine`, or a device of `06accbc`, is therefore judged as before.

The first version refused three joiners whose only other device, the inviter, had stopped
(`joiners_find_each_other_after_the_inviter_stops`). One silent device cannot hide a propagated entry, so that case is a
quorum again. `relayed_entries_of_a_removed_admin_admit_nobody_and_are_undone_by_a_rejection` used the bug itself to make
its stale admin `ready`. Its set-up now starts the victim too, and its assertions are unchanged.

## Test

`new_devices_complete_a_quorum_only_if_most_established_devices_answer`, and the script, which was an expected failure,
with its control.

## Cost

A restarted survivor can no longer become `ready` by admitting replacements. It has to remove the dead devices. There is
one more local record, and one more reserved root.
