# `invite` hung after a restart without a quorum

## How it showed

Three of seven daemons were restarted. An `invite` that began while the state was `syncing` never returned, also with `--offline`,
although `status` showed `isolated` after 30 s. Any later change of the index ended the wait.

## Cause

Requests wait for `get_request_state`, but the replica sent its notification when `get_sync_state` changed. A minority is ready for
repairs and isolated for requests, so only the first value changed. `drain`, subscriptions and the publication of an output wait in the same way.

## Fix

`Readiness` holds every result of the synchronizer for which a request can wait, and the replica notifies when it changes.

## Test

`restarted_minority_notifies_waiting_requests_of_its_isolation`. Every step of every replica test now also asserts that the request state
is the one that was last notified. That showed the opposite transition, from isolated to ready, missing its notification in another test.
