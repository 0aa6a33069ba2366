# `--latest` waits for ever if a sharer dies between sealing and `saved`

Found by the tests of the core.

## How it showed

The sharer of version 2 was lost while that share was `pending`, and was removed. `fetch --latest` waited until its timeout.

## Cause

Only the sharing device can report a loss, and the check for a silent sharer covered only versions that were being sealed.

## Fix

That check also covers a sealed version that no other device lists. The fetch exits 6 after 30 s with the ID of the previous
version.

## Other attempts and what remains

The version stays the latest, because its machine may return and upload it. The previous one is never delivered instead.

## Cost

A foreground `--latest` no longer waits for a sleeping sharer that has the only listed copy. A job still does.

## Test

`tests/scenarios/versions/latest_skips_lost_sealed_version.py`.
