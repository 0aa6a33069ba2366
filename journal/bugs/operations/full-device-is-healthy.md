# `devices` called a full device healthy

## How it showed

Two devices were `healthy`: a storage device with 50 kB left of its quota, and a workstation whose data directory was on a volume with no free byte. The second one's own `doctor` said `ok` too.

## Cause

The report measured only the volume of the piece store. A full index volume showed only after a write had failed.

## Fix

Two further problems: less than 1 GB of room for copies on a storage device that is not draining, and less than 1 GB free for the data directory. `doctor` warns of the second.

## Test

`fleet/full_device_is_unhealthy.py`.

## Cost

One `statvfs` for each report.
