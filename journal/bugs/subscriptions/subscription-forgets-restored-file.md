# A subscription never delivered a restored file

## Found

By the tests of the clients, with `clients_subscription_forgets_restored_file.py`. A retraction failed a job, 200 other
jobs finished, and the file did not arrive after an admin restored it.

## Cause

The failed job was pruned, while the file stayed handled.

## Fix

A file that is withdrawn before its job has delivered it no longer counts as handled.

## Test

`restored_file_is_delivered_after_its_failed_job_is_pruned`.

## Attempts and wrong guesses

None.

## Cost

One rewrite of the state for each such retraction.
