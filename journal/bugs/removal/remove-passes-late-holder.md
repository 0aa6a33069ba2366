# `remove` lost a retracted file whose stopped holder had learned of the retraction late

Found by a test that tried to break an earlier fix.

## How it showed

A holder returned after the grace period had ended everywhere else, so its own began then, and `recover` listed the
file. It went off again, and `remove` exited 0.

## Cause

The check dated every pin by the admin's own audit record.

## Fix

A pin that was still announced at a contact after that date counts like one of unknown date.

## Other attempts and what remains

A holder whose last contact was before that date looks like one that was on time:
`bugs/removal/remove-uses-admin-grace-period.md`.

## Test

The script, which failed before the fix, and its control.

## Cost

A holder that goes off between a file's expiry and the withdrawal of its pin needs to run once more, or `--force`, for a
grace period.
