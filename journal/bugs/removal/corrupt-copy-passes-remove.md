# A modified copy passed the check of `remove`

Found by a test of an earlier suspicion.

## How it showed

Another program had overwritten part of the only other copy, and `remove` exited 0.

## Cause

The holder answered from the commit marker, and ignored the ctime.

## Fix

The holder uses the presence check of receipts. It rereads a copy whose ctime has changed, one at a time, and confirms
it only afterwards. A damaged copy is withdrawn.

## Other attempts and what remains

Media damage that leaves the ctime alone is still found only by the scrub.

## Test

`removal_is_refused_if_the_other_copy_was_modified`.

## Cost

After a store is copied elsewhere, its large copies confirm nothing until they have been reread, so `remove` may have to
be repeated.
