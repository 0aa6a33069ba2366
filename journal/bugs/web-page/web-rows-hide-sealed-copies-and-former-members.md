# The page's list showed sealed pins like fetched files, and former members like current ones

Found by a test of the web page.

## How it showed

Under "On this device", a pin looked like a fetched file. The rows of a removed `ben` and of a new one had one sharer.
Closing the contents of a share left its request open.

## Cause

A row had only the fields of the group's index.

## Fix

The page asks `page/file-access` about the visible rows, and aborts the request of a closed dialog.

## Test

`test_copy_without_an_output_is_marked_as_sealed`, `test_removed_member_and_a_new_member_with_the_same_name` and
`test_closing_the_contents_aborts_its_request`.

## Cost

One local request for each visible row when the index changes.
