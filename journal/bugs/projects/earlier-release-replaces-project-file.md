# An earlier release gives the next version of a project file to the group (open)

## Found

By a tester who rolled a sharer back to `8964bde`, and ran `share --replaces` with the ID of a project file.

## Cause

That release checks only that its member shared the file, and knows no audience.

## Fix

None. It is in the known issues.

## Test

`upgrades/xfail_earlier_release_replaces_project_file.py`.

## Attempts and wrong guesses

Not built: a project file could carry a legacy link with the highest version number, which that release refuses to succeed, and its real link in an extension.
The releases would then list different version numbers.

## Cost

None.
