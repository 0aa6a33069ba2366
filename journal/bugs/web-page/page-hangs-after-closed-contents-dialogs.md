# Closed dialogs of contents used up the page's connections

Found by the tests of the clients.

## How it showed

After several dialogs for a card without holders were closed, the page did not respond for 20 s.

## Cause

Their requests stayed open.

## Fix

Closing the dialog aborts its request.

## Test

`test_closing_the_contents_aborts_its_request`.

## Cost

None.
