# `recover` missed holders behind a firewall

Found by the tests of durability.

## How it showed

Both holders accepted no inbound connection, but had links to the recovering device. `recover` listed nothing.

## Cause

Recovery, like every guest request, dialed a new connection.

## Fix

If such a dial fails or takes 0.5 s and the peer has a link, the peer is asked over the link to dial the connection
(`transport/callback.rs`). The checks of `remove` and the verdict on erasure use it too.

## Other attempts and what remains

A holder behind a firewall that has no link to this device still cannot be asked. The search names it as silent.

## Test

`holders_that_accept_no_inbound_connection_call_back`.

## Cost

One more control message and handshake variant.
