# `--latest` waited for good for a dead sharer

Found by the tests of the documented limits.

## How it showed

The sharer's machine died while it sealed version 2. `fetch --latest` waited until its timeout, and did not mention
version 1.

## Cause

An offered version is the latest, and only its own device abandons the offer.

## Fix

After 30 s without progress, a foreground `--latest` of a version that is still being sealed dials its sharer. Without
an answer it exits 6 with the ID of the previous version. The fold has no timer, and the older cut is never delivered
instead.

## Test

`tests/scenarios/versions/latest_skips_unsealed_version_of_dead_sharer.py`.

## Cost

A sharer that sleeps for over 30 s while sealing ends such fetches. Jobs and fetches by ID still wait.
