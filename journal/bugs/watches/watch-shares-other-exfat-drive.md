# A watch on an empty directory published another exFAT drive

## Found

By the tests of the fixes of watches, with `watches/ignores_other_exfat_drive.py`. The drive was swapped while the
daemon was stopped.

## Cause

Without identifiers or recorded items, recent ctimes counted as evidence of the same drive.

## Fix

They no longer do. Such a volume is the same only if it has stayed mounted, or has an unchanged item.

## Test

The script, which needs loop devices.

## Attempts and wrong guesses

The rule about ctimes was my attempt to avoid holds after a restart.

## Cost

An item that is held needs `touch` before it is shared.
