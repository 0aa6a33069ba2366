# An unmount during the write of a staging's record put the staging on the bare mount point

Found by `rules_and_jobs_do_not_use_an_unmounted_mount_point`, in one run of the full suite at a load of about 130.

## How it showed

A job left a `.reelswarm-staging-*` directory below the mount, where the returning drive hid it from the cleanup. With a frozen store,
a command wrote its whole output there and exited 0.

## Cause

The [earlier fix](fetch-stages-on-bare-mount-point.md) took the time between the last check of the volume and the `mkdir` for a moment.
It contains the durable writes of the record and of its header, so it lasts as long as the store and the data directory need to sync.
The read-back, a first suspect, has no part in it.

## Fix

The fetch passes the mount point that it has checked to the store, which records that one. After the record is written, the store opens
the output's directory, checks the mount point, and creates the staging relative to that descriptor. Every later path contains the random
name of the staging, so it does not resolve on the bare mount point. The descriptor is open only for that check: one that was opened before
the record would make an unmount fail for as long as the store stalls.

## What remains

The last check does not compare the identity of the volume, so it accepts another drive that has replaced the first during the stall.
It also accepts a drive that returns between the `open` and the check. An unmount right after the `mkdir` leaves a staging without
content on the drive itself, which the next start removes.

## Test

`volumes/unmount_during_store_stall_stages_nothing.py` freezes the store's volume, and fails without the fix for a command and for a job.
`staging_is_not_created_on_a_bare_mount_point` also checks that no record stays.

## Cost

One more read of the mount table for each new staging.
