# A fork was decided silently at a lead of 16 versions

Found by the tests of the documented limits.

## How it showed

A partitioned laptop shared the newest cut as the successor of version 1, while the desktop had reached version 19.
`--latest` delivered version 19 without a warning.

## Cause

A link names 16 ancestors, and every version further behind counted as replaced.

## Fix

A distant version counts as replaced only if nothing speaks against it: no other version or link has another file at one
of the numbers on its path, and it was not shared later than the highest version. Both facts come from the entries, so
the stack remains a function of the entry set.

## Other attempts and what remains

Calling every distant version a fork would break a stack whose middle versions are all retracted. If those are retracted
and the other branch is also the older one, the log has no trace of the fork, and the newer cut wins.

## Test

`fork_stays_ambiguous_beyond_the_linked_ancestors`.

## Cost

A fork that its distance had decided needs the retraction of one branch.
