# On exFAT, a fetch overwrote another program's file

Found by the tests of documented limits.

## How it showed

Another program saved to the output path between the check of the empty reservation and the rename over it. Its file was
lost, and the fetch exited 0.

## Cause

The volume has no atomic no-replace operation, so the check and the rename are separate calls.

## Fix

The reservation stays open. If it has bytes or a writer after the rename, the output moves back, the reservation's
content is copied to the path, again once the writer has closed it, and the fetch exits 4.

## Other attempts and what remains

A program that renames its own file over the reservation in that window still loses it: no descriptor reaches that file.
A server that refuses to replace an open file gets the earlier method. macOS has no leases, so there only written bytes
show a writer.

## Test

`write_to_the_reservation_just_before_the_rename_is_kept`, `write_to_the_reservation_after_the_rename_is_kept`, and the
script on exFAT.

A program that polled for the name and wrote at once had lost its file in 93 of 120 fetches. A similar one then kept it
in all of 80.

## Cost

50 ms for each single file on such a volume.
