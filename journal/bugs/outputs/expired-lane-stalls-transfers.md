# Expired lanes stalled transfers

Found by a review of the code against the documents of operating systems.

## How it showed

After a firewall dropped the idle lanes of a link, the next fetch had no byte after 120 s, although both devices were
`ready`.

## Cause

Silence was judged for the whole link, whose keepalives use only the primary connection.

## Fix

Lanes have TCP keepalive: after 10 s, then every 2 s, 10 times. That renews a firewall's state. If the state is gone,
the idle end fails the link within 30 s, and it is dialed again.

## Other attempts and what remains

`TCP_USER_TIMEOUT` was rejected by reasoning: it also ends a connection whose receiver keeps its window closed, as under
a rate limit. So a lane that loses its state while both ends have unacknowledged data still waits for TCP's own timeout,
unless another lane of the link is idle at one end.

## Test

`tests/scenarios/daemon/transfers_survive_expired_lanes.py`.

## Cost

Each end of an idle lane sends at most one probe in 10 s.
