# After a restore, a watch links an export to an unrelated share of the same name

Found by a tester who tried to break an earlier fix.

## How it showed

`ProjectA/final.bin` was shared by hand after the backup. After the restore, the export `ProjectB/final.bin` became its
version 2, and `--latest` delivered it.

## Cause

A regression of `operator3-restored-watch-ends-version-stack.md`: each own share since the backup starts a stack by its
name alone. The log does not show which shares a watch made.

## Fix

Not fixed, and not tried.

## Other attempts and what remains

Undoing that fix makes `--latest` deliver the older cut after every such restore, whereas this needs equal names too.
Only a mark of the watch in its shares would avoid both.

## Test

The script in `tests/reproductions/open`, which is expected to fail.
