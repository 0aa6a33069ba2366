# A subscription wrote to another drive

## Found

By the tests of the clients, with `clients_subscription_writes_to_other_drive.py`. A cut was decrypted onto another
drive at the same mount point, and never reached the subscribed one.

## Cause

Rules and jobs identified a volume only by its mount point.

## Fix

They store its ID and creation time too, and wait with an error while those differ. Two volumes that have neither, such
as exFAT on Linux, still cannot be told apart.

## Test

`subscription_and_job_wait_while_another_volume_is_at_their_mount_point`.

## Attempts and wrong guesses

None.

## Cost

After a drive is replaced or formatted, `ID.volume` must be deleted, and its unfinished jobs created again.
