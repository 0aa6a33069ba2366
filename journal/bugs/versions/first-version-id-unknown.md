# `--latest` refused a first version whose device was unknown

Found by the tests of the documented limits.

## How it showed

A device had version 2, but not the admission of the device that shared version 1. `fetch V1 --latest` exited 6 at once.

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
