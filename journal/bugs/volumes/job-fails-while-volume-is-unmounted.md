# A manual job fails if its drive is not mounted at the start

Found by the tests of the clients.

## How it showed

After a reboot, the job needs `jobs resume`.

## Cause

Only the jobs of subscriptions are retried.

## Fix

After a transient error, an attempt checks its volume. If both the output directory and the mount point fail that check,
the job stays queued with its reason, and is retried with the delays of a subscription's job. A directory that was deleted
from a mounted volume still fails the job. So does an absent volume when only the manifest remains, because such a job
could not be cancelled if its drive never returned.

## Test

`rules_and_jobs_do_not_use_an_unmounted_mount_point` no longer calls `jobs resume`. The script
`tests/scenarios/jobs/waits_for_unmounted_volume.py` fails with the build before the fix.

## Cost

The job continues about a minute after the drive's return at most, or at once with `jobs resume`. It keeps its claim on
the output path until it is cancelled.
