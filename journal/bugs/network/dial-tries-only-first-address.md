# A dial tried only the first address of a name

## How it showed

Devices advertised DNS names with an IPv6 and an IPv4 address. Behind a router that silently dropped IPv6, every device stayed `isolated`.

## Cause

The addresses of a name were connected one after another under one timeout, which the first used up. The loop also ended at the first TCP
connection, so an address that belonged to another machine, or that stalled in TLS, hid the later ones too.

## Fix

`transport/address_race.rs` races complete attempts, TCP and TLS, 250 ms apart and each with its own timeout. Links, guest requests,
callbacks and `join` all use it. A Happy Eyeballs connector that returns a TCP stream would have fixed only the first cause.

- The attempts of a dial share one slot of the handshake pacer, so a second address does not halve the dials after a heal.
- TLS handshakes of one dial start up to 2 s apart. With only the 250 ms, every dial between distant sites would handshake on each address.
- Lanes dial the address that won. They race again if it fails, because a peer can change `listen` while its link stays open.
- A failed race reports the attempt that got furthest, so a timeout on IPv6 does not hide a wrong key on IPv4.

## Test

The scenario `daemon/dial_races_the_addresses_of_a_name` and `link_skips_a_silent_address_and_another_device_and_its_lanes_dial_neither`
fail without the fix.

## What remains

No dial remembers the winner of an earlier link, so each pays 250 ms for a first address that drops packets. The shared pacer slot has no test.
