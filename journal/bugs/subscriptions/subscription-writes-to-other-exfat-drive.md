# A subscription could not tell two exFAT drives apart on Linux

Found by the tests of the clients.

## How it showed

Another exFAT drive at the same mount point got the deliveries, and the subscribed one never did.

## Cause

`statvfs` and `statx` report neither an ID nor creation times for such a volume.

## Fix

The identity of a FAT, exFAT or NTFS volume includes its serial number. It comes from udev's `/dev/disk/by-uuid`, which
any user can list, or else from the boot sector.

## Other attempts and what remains

Holding the deliveries after every remount would stop subscriptions that work. So would a marker file, once a user
deletes it with its directory. The test machine has no udev, so only the boot sector of exFAT was read on a real volume.
A daemon that has neither udev nor access to the device, and a network volume without an ID, behave as before.

## Test

The script, which fails without the fix. It now also requires the delivery to the subscribed drive when that returns.
`boot_sector_and_udev_give_the_same_number` covers the parsers.

## Cost

One lookup each second for a rule or a running job on such a volume.
