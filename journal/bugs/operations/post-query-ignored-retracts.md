# A dry run in the query string retracted the file

Found by the tests of automation.

## How it showed

`POST /v1/retract?is_dry_run=true` answered 200 and retracted the file.

## Cause

Only a GET parsed its query string.

## Fix

A POST with a query string is a usage error.

## Test

`invalid_requests_get_json_errors`.

## Cost

A client that sent a meaningless query string has to drop it.
