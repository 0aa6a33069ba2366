# A new admin could not remove a laptop because of an expired file

Found by a test that tried to break an earlier fix.

## How it showed

A laptop went off during a file's grace period, which then ended. An admin who had joined after the retraction was
refused the laptop's removal, and an older admin was not.

## Cause

The fix of `bugs/removal/remove-passes-unlisted-retracted-file.md` could not date a retraction that the admin's audit record
lacks.

## Fix

Before it refuses, the check asks up to 8 other devices whether their records show that the grace period has ended.

## Other attempts and what remains

The witness judges by its own `grace_period`, so `bugs/removal/remove-uses-admin-grace-period.md` applies to it too.

## Test

The script, which failed before the fix, and its control.

## Cost

One more kind of witness query.
