# Unattended enrolment

## The problem

A roll-out to 600 members with 2,000 machines took about 2,800 manual actions. 1,400 machines each needed a token from their owner's
running machine, because only a member's own device can admit another. That rule keeps admins from a member's keys, and is part of the
version 1 fold, so it stays. A token also named only the addresses that the inviter had when it was issued.

## How a token covers several machines

| Option | Result |
|---|---|
| A derived single-use secret for each slot, which the first machine stores as its own invitations | Not built. The slots are local state of one machine: a restore ends them, no other machine of the member can approve, and a joiner that crashes between two slots can take both |
| The first approval lets all later holders of the token in | Not built. The admin holds the token |
| **A signed voucher, and an approval of the keys that are waiting** | Any device can check the voucher against its log. The slots are the device count less the member's current devices, so there is nothing to lose in a crash |

The approval signs the `Admit` at once, from the join request that the machine has left. A stored permission would have needed both machines
awake twice. The waiting list is only in memory, because the machines repeat their requests.

The secret cannot serve to locate the inviter: any member that saw it could redeem it. So contacts get only the voucher.

**A race with the admin's copy.** Names and sites are the requester's own words, so only IDs select machines. The terminal's question and the page's
dialog approve the IDs that they showed. A script that approves without IDs is refused if a machine has arrived since its last list, or if more wait than
the token allows. Equal names are no reason to refuse: machines from one image have them. A script that never lists approves whoever waits.

**Before the first machine,** whoever uses the token is the member. No design can prevent that while the admin delivers the token, and the admin can invite itself under
any name anyway. The real machines then show whose approval they await.

## Finding the devices

| Option | Result |
|---|---|
| A contact relays the whole request | Not built. Every poll for a sleeping laptop would hold one of a contact's 16 request slots, and the address shown would be the contact's word |
| A new kind of gateway pass for a whole member | Not built. It changes the handshake, and the gateway would have to evaluate tokens |
| **A contact returns signed entries, and fetches the sponsor's own pass** | The machine dials the sponsor itself. Only the request for a pass is relayed, once, and at most 6 at a time |

## One configuration for all machines

The site was a required key. Writing it into the deployed file would last until device management deploys the file again, so the selected site has a file of its own.
I first meant to fall back on the inviter's site. An admin who forgot to declare networks would then have put six sites into one without a message, so such a machine waits and says why.

## Disk images

An image taken while a machine waits contains the seed of its keys. Its ctime would show a copy, but device management runs `chown` and `chmod`, and new keys after an
approval would waste a slot. The host name often changes during provisioning. So the seed is bound to the machine ID and to the directory's inode and creation time.
Equal machine IDs are reported only where the addresses are disjoint and the group has other IDs; otherwise they are one machine, or placement ignores them.

## Measurements

`python3 -m bench.enrollment BINARY`: 150 members with 3 machines each, all started within 9 s. Release build without LTO, one run each. All 455 daemons and the approving
commands shared 6 cores of a busy host.

| Data directories | Failed | First machines: median, last | All machines: median, 90%, last |
|---|---|---|---|
| On a disk that other work used | 0 | 20 s, 22 s | 21 s, 108 s, 163 s |
| In memory | 0 | 4 s, 31 s | 20 s, 119 s, 203 s |

The second run used 1,031 s of processor time, about 85% of its cores, so the tail measures the host. By its logs, the admin had admitted 90% of the first machines after 12 s. 90% of the approvals
were given after 125 s. In a roll-out of 2,000, the admin admits only the 600 first machines, which would take 55 s at the
[11 a second](bugs/admission/simultaneous-joins-fail.md) of 1,999 joiners, so I left that path as it is.

Those logs also showed that 119 of the 300 machines that lost the race to be first reported "already used; ask for a new invitation" for a moment. A refused machine now asks the inviter for the member's devices first.

The fault test's `enrollment` scenario passed with seed 1: 5 rounds, 155 faults, 20 enrolments and 4,850 commands. Two rounds with seed 2 passed too.

## What remains

- One run with 2,001 daemons on 32 cores [took 208 s](catalog-costs.md#a-join), with every core busy. It had one site and no delay.
- If the inviter and all contacts of a token have moved, nothing finds them. A group of one device has no contacts.
- A sponsor that accepts no connection is reached only through a gateway.
- A member cannot dismiss a waiting machine. It is listed until it stops, the slots are full or the token expires.
- The package was installed into an empty root, where it enabled its unit. No definition has run under systemd or launchd.
