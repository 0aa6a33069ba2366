# Joining a group, and rejoining it with an empty database

## Problem

A new device knows one address, the inviter's, and no other device has to know its admission yet. The reply to its join
can be lost, and the inviter can stop right after it. One admin on a 3 Mbit/s link has to admit 1,000 devices. A device
whose database is lost is in the same position as a joiner, but has no inviter.

## What the join reply holds

| Option | Bytes from the admin for 1,000 joins | Basis |
|---|---|---|
| The whole membership | About 360 MB, 16 minutes | Computed from a measured 720 bytes per device |
| Only the joiner's chain | The same: the inviter is then the only peer to synchronize from | Reasoned |
| The chain and five contacts (chosen) | About 4.8 MB, 13 s, plus handshakes | Measured: 4,763 to 4,767 bytes per reply for devices 13 to 30 of a loopback group, and at most 8,518 below that. Extrapolated to 1,000 |

The first draft always listed the inviter as a contact. A synchronizer prefers its own site, so the admin would have
served about a quarter of its site's first loads, some 16 MB (reasoned). Now a large group lists it only if it knows no
running device of another site.

Contacts are chosen by XOR distance from the joiner. A random choice spreads load equally well, but the daemon uses the
same selection for its `contacts` file, and a random one would rewrite that file at every change.

Two devices that join and start only after the inviter has stopped would have no address of each other, because a daemon
publishes its address. So `join` hands its signed address to the inviter while it knows at most four devices. Doing
that always would add a handshake to every join.

## A lost reply

| Option | Outcome (reasoned) |
|---|---|
| New keys at each attempt | The token is spent on a device that does not exist, and the name is taken |
| Store the keys before the request | Works, until the user tries a second token with keys that are already admitted |
| Store a seed and derive the keys from it and the token (chosen) | The same token gives the same device, and another token a new one |

## A lost database

The admission chain is in `identity` and the contacts are in a file of their own. Every start inserts what the database
lacks, so the first start after `join` and a start after a loss are one code path. A corrupt database is renamed and
rebuilt.

A wrong guess: that redb reports all damage as corruption. The end-to-end test truncates the file to 100 bytes, which
gave an unexpected-end-of-file I/O error, and the daemon exited instead of rebuilding.

## A restored inviter

A backup from before a token's use made the token valid again. Options (reasoned):

| Option | Outcome |
|---|---|
| Invalidate all tokens at each start | A reboot would cancel a bulk provisioning |
| Let the fold void a second admission with one token | The fold has no order, so it could void the legitimate device |
| Put the token's hash in `Admit`, and let the inviter look it up (chosen) | 33 bytes per admission. An inviter that has restarted and reached no peer has to refuse its older tokens |

The lookup fails if the inviter's first peer is as stale as the backup. Further options (reasoned):

| Option | Outcome |
|---|---|
| Ask a majority of the devices | The admission would have to reach a majority too, and most laptops may be asleep |
| The fold prefers the admission with the earlier timestamp | A stolen inviter could backdate one and void any device that it ever admitted |
| The inviter removes the second device once it sees both | Only admins can remove, and the device already has keys |
| An empty file for each unused token, whose ctime the record stores (chosen) | The token's use deletes the file, and no program can restore a ctime. It also covers a copied directory, and a restore of only the database |

I had taken "a node cannot know that its disk is old" to rule out a local check. It does for the rollback of a whole
volume, where the lookup remains the only defence and nothing short of consensus is complete. But backup tools restore
files. The cost is that such a restore also ends the unused tokens, and that an invitation takes four more syncs.

## A founder that forgot every peer

A log with one device has nobody to reconcile with, and a new group must be `ready`. A founder whose database and contacts
were lost therefore took its empty log for current, and its pinned copies became evictable. No local state separates the
two cases. The device now returns to `syncing` when it learns of an admission that it did not just make, and until then
keeps the copies of unknown files. A first peer that is itself stale had the same effect on any device, so a forgotten
`Holdings` entry now restores its pins whenever it arrives.

## Sleep

Suspension was detected as a gap in the monotonic clock, and tested with SIGSTOP. That clock stops during system sleep,
so a real laptop would never have noticed. A clock that counts sleep would also run down grace periods. Instead, the wall
clock's lead over the monotonic one is added to the replica's clock, up to 20 s for each occurrence.

## Not built

Listening on `0.0.0.0` without `advertise` is refused. Guessing the address from the default route picks the wrong
interface on machines with a VPN or a storage network, and the device would then be undialable without any error.
