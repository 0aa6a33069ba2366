# `--include-existing` skipped a delivered directory that had lost a link

Found by a test that tried to break an earlier fix.

## How it showed

A symbolic link or an empty directory was deleted from a delivered directory. A new subscription with `--include-existing`
fetched nothing, as it did before the checks of earlier outputs.

## Cause

The record of an output noticed only changes of regular files. And an unchanged mtime of the root was taken for an unchanged tree, although no
deletion in a subdirectory changes it. That second cause was found by reading, during the fix.

## Fix

The comparison with the record also inspects each link and directory. The root's mtime replaces that comparison only if nothing in the tree is later than the share.

## Other attempts and what remains

Comparing only the mtime of the root [fetched every opened directory again](include-existing-fetches-opened-directory-again.md). A directory
that has gained a file at any depth, and whose record is gone, is fetched again.

## Test

`subscriptions/include_existing_notices_deleted_link`, with a link, an empty directory, a nested file and an intact directory.
