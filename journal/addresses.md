# Devices find their own addresses

## The problem

Every machine needed `--listen IP:PORT`, which nobody can type for 2,000 machines, and a laptop has several. A link stayed on Wi-Fi for as long as it had traffic,
and gossip always gives it some. A London laptop in Sydney fetched over the site link, beside local holders.

Three things had to stay: sleeping and waking write no entry (I5), a hotel's network is neither listened on nor published, and a clone is detected.

## Which addresses belong to the group

`netdev` lists the interfaces, with their type and the flags of IPv6 addresses. `if-addrs` is smaller, but wired-first needs the type. Neither reports changes, so the daemon polls every 2 s.
An idle debug build used 300 ms of processor time a minute with polling, and 290 ms with a fixed `listen` (one run, resolution 10 ms).

| Option | Result |
|---|---|
| Every interface, or the default route | Publishes the hotel |
| The networks in which other devices have addresses | One laptop that joins at home makes 192.168.1.0/24 the group's network for everybody |
| Any address from which a dial to a device succeeds | A hotel reaches a gateway through its NAT |
| The network of the first start | The daemon may first run somewhere else, and a lost database would forget it |
| **The networks at `init` or `join`, in `config.toml`; declared networks; and a witness** | Chosen |

A witness is another device that reports the source address of a connection. If that is the laptop's own, there is no NAT between them. The witness must have a private address or be in the same /16,
because a hotel with IPv6 has no NAT either. This covers a VPN and an undeclared office without configuration. An earlier release cannot answer, so there the two lists decide.

Bridges of container software are excluded by name, unless they have the default route. The interface type does not help: a bond, a VLAN, a container's own `eth0` and `docker0` are all virtual Ethernet.
An unknown bridge is used only if it is inside the group's networks, or existed at `init`, and then it sorts after the address of the default route.

## One socket for each address

The first design had a wildcard socket that closes connections from other networks. The port would still be open in the hotel, and a kernel without IPv6 would need a fallback. A socket for each address has neither problem.
The socket of a published address stays open while the address is away, so it works as soon as the address returns.

## When the list changes

Only when an address in use is missing from it. Earlier addresses stay, up to four. A seeded test shows that any sequence of four addresses costs at most four entries.

- A settling time of 30 s was planned and dropped. The filter above already removes transient networks, and the delay would make a machine undialable after each new lease.
- Rewriting the list when its order is wrong was dropped too. A dock's address appears before its route does, so the order would flap, with an entry each time. Instead, a wireless or tunnel address never displaces the first one.
- The price: a dial spends 250 ms on each absent address before the present one.

The list is read from the log only at the start. If a running process merged what its clone wrote, the two would agree on the union, and neither would be detected.
Two clones that both restart with the union, and have one machine ID, are detected only once their holdings differ.

## Moving a link

Every 4 s, a link compares the source address of the route to its peer with the one at its start, and closes if it differs. The swarm dials again.

- Comparing with the socket's local address would close an accepted link forever, since the peer dials the same address again.
- Refusing connections on the worse address would make a token fail that was issued before the cable was plugged in.
- The peer can dial the old address before the new one has reached it. So a dialed link also closes when the peer's first address changes.
- `8964bde` does not do that. In one test run, a fetch from it stayed on Wi-Fi for all of its 74 s, probably because it had dialed first. So a link now closes only at the second check, and carries the new address
  meanwhile. That adds 4 s to the running fetch below, which was measured before.

70 MB, with Wi-Fi at 40 Mbit/s and a cable of 400 Mbit/s that is plugged in after 2 s. One run each in network namespaces on a busy host; the new build is a debug build.

| | `3bc27e3` | Now |
|---|---|---|
| The running fetch | 15.0 s, 0 MB by cable | 5.5 s, 53 MB by cable |
| A fetch 70 s later | 14.9 s, 0 MB by cable | 2.0 s, 70 MB by cable |

## Visiting a site

| Option | Result |
|---|---|
| Publish the visited site | Two entries for each trip, and placement moves pins |
| Derive it from the first published address | A return writes no entry, so the laptop would stay in Sydney |
| Only the laptop changes its view | Sydney would count its pieces against the site's limit, and would ignore its reports to the allocator |
| **Both sides derive it from the address of their link** | Chosen. It needs no message |

The address must be one that the laptop has published, because a NAT or a gateway has an address in some site too. The visitor ranks Sydney's devices without itself, so it finds the coordinator that they find.
It ignores London's requests to coordinate, which then treat it like a sleeping machine.

The first rule, "any address in another site's network", had a trap: an admin who declares 10.0.0.0/8 for London would turn all of an undeclared Paris into visitors. So the device's own site must have networks, or
the device must have an address outside the visited site.

With a holder of a 40 MB file in each site, London sent 40.4 MB to the laptop in Sydney without declared networks, and 2 kB with them. With `8964bde` on the Sydney holder, London sent 0.7 kB, and a new file
crossed the link once (40.5 MB) when both fetched it together.

## The Local Network permission of macOS

Since macOS 15, a launch agent needs a permission to dial its own subnet, and others report that it fails with `EHOSTUNREACH`, sometimes without a prompt. No key of an agent's definition grants it. A launch daemon is exempt, but has no
login keychain, so the agent stays the default and `service launchd-daemon` is the alternative. `doctor` warns of that error. **None of this has run on a Mac**; the code only type-checks for it.

## Under faults

A third of the fault test's machines have no `listen`, and change among five addresses, one more than the list holds. Partitions cover all five. The new fault is drawn last, so every seed keeps its other faults.
Debug builds passed with 6 daemons (seed 1: 43 faults, 6 of them address changes) and with 12 (seed 2: 76 faults, 15 address changes).

## What remains

- A token has the inviter's addresses at the time of `invite`. It fails if the inviter then gets a new one.
- A device with `advertise`, or behind a NAT, never counts as a visitor.
- A visitor's gossip neighbours are still those of its own site, and `delivery` counts its fetch under the visited one.
- A dial could try the last successful address first and save the 250 ms, but would then have to forget Wi-Fi when the laptop docks.
- Wireless and tunnel interfaces are classified by `netdev`. The tests have only virtual Ethernet, so that order is tested without I/O.
- An `Info.plist` in the macOS binary, with `NSLocalNetworkUsageDescription`, might make the prompt reliable. It needs a Mac to test.
