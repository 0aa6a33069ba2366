# A share mixed two versions of a file on a server

Found by the tests of fetches and outputs.

## How it showed

A source on sshfs was rewritten on its server during sealing. The share was `saved`, and began as one version and ended
as the other.

## Cause

The mount cached the attributes and granted the lease locally, so the second read was skipped.

## Fix

A file is read twice, the second time past the page cache, unless its volume is known to show every write. That also
covers the mappings of other users on tmpfs and macOS.

## Other attempts and what remains

On a Mac's own disk, a mapping of the same user that both begins and ends during sealing is still not observed.

## Test

The script, and `store_through_a_mapping_is_detected_on_tmpfs_without_a_lease`.

## Cost

A second read of each source on a network volume, a camera card or any other unlisted file system, before its `Share`
entry.
