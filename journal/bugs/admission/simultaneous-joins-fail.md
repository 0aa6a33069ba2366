# Simultaneous joins failed

## How it showed

When 299 devices joined through one inviting device at once, 83 attempts ended with "no reply from the inviting device".

## Cause

The listener keeps at most 256 connections that have not proved membership, and closes the oldest one for a new one. A joiner counts
until its admission is committed, and `join` sent its request only once. Some joiners that reported a failure had been admitted.

## Fix

`setup/inviter.rs` repeats the join, and the request for the site, with exponential backoff and jitter. The listener is unchanged:
a higher limit would only move the failure, and protecting pending requests would let strangers hold slots that members need.

A refusal, a wrong key and an absent device still fail at the first attempt. Closed connections are repeated for 20 s, or for 5 minutes
once the inviting device has proved its key. A repeat has the same device key, to which the token is bound, so it admits no second device.

One run each, with debug builds on a loaded machine, over loopback, and without starting the joiners' daemons:

| Joiners | Failed before | Failed after | Time until the last one has joined |
|---|---|---|---|
| 299 | 43 | 0 | 5 s |
| 800 | 492 | 0 | 22 s |
| 1,999 | Not run | 0 | 180 s |

With 299 joiners in network namespaces that each start their daemon, none failed. The last joined after 119 s, while the 300 daemons
used 1,047 s of CPU on that machine.

## Test

`join_repeats_after_a_closed_connection_and_a_lost_reply_and_admits_one_device` fails without the fix.

## What remains

`join` prints nothing while it waits. Why 1,999 joiners are admitted at 11 a second and 800 at 37 was not profiled.
