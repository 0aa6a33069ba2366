# `audit` showed a `restore` as a removal

Found by a second reading of adoptions.

## Cause

`restore` signs a further `Remove` of the sharer's device that keeps the share, so that earlier releases apply it too.

## Fix

A removal of a device is recorded as `restore` if it names a discard, and otherwise only the entries of one file of that discard.

## Other attempts and what remains

Comparing the file's state before and after would depend on the order of arrival. The first removal of a member with one file also keeps exactly that file,
but cannot name its later discard. The `restore` of a voided share, and of a sibling's grant, is still a `remove` in the record.

## Test

`leavers/audit_records_restore`, on the admin and on another device.
