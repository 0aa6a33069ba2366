# After a rollback, a subscription wrote to its bare mount point

Found by the tests of the operator's tools.

## How it showed

With the drive unplugged, `62e5c46` delivered to the system disk.

## Cause

The volume's identity had changed the format of `ID.volume`, so that release discarded the mount point.

## Fix

The identity has a file of its own.

## Test

The script, and its control.

## Cost

None.
