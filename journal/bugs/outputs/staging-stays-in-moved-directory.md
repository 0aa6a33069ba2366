# A staged output stayed if its directory moved to another parent

Known from the documents.

## How it showed

A job was paused, the directory of its output was moved, and the job was cancelled. The plaintext stayed.

## Cause

The removal followed only a rename within one parent.

## Fix

If the directory of the output is missing, or newer than the staging, the removal searches the volume for the unique
name of the staging, nearest directories first.

## Other attempts and what remains

An open descriptor would follow the move, but block an unmount and end with the daemon. `open_by_handle_at` needs a
privilege. The search ends after 3 s, so it can miss a distant directory on a large volume, and it does not cross
volumes.

## Test

The script, which fails without the fix. `staging_is_removed_after_its_directory_has_moved_to_another_parent`.

## Cost

A search of 3 s if the user has deleted the directory of an unfinished output.
