# `--latest` refused a full ID that had not arrived

Found by the tests of earlier suspicions.

## How it showed

During a partition, `fetch FULL_ID --latest` exited 6 at once, although `fetch FULL_ID` waited.

## Cause

The stack was looked up once, when the request arrived.

## Fix

`fetch` and `play` with `--latest` wait, within their timeout, until the log has the state of the full ID and the
admission of its device.

## Other attempts and what remains

`versions` is a query, and a job needs its file when it is created, so both still exit 6 for an ID that has not arrived.

## Test

`latest_version_of_an_unknown_full_id_is_awaited`.

## Cost

A mistyped full ID waits, as it does without `--latest`.
