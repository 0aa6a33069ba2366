# A second mount hid a loop of two rules

## Found

By a test of an earlier suspicion, with `followup_watch_loops_through_mount_alias.py`. A subscription
into a bind mount of a watched directory was accepted, and one file was shared without end.

## Cause

Only canonical paths were compared.

## Fix

The device and inode numbers of the directory and its ancestors are compared too.

## Test

`item_waits_for_a_volume_inside_it_and_a_second_mount_is_no_separate_directory`.

## Attempts and wrong guesses

None.

## Cost

None known.
