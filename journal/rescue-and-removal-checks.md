# Rescue, the checks of `remove`, and key holders

## Problem

Three sequences lost a saved file on real daemons of 0.1.0:

1. A cut-off admin removed D. A share was then saved on B and D, and B died. D ran and had the ciphertext, but no link.
2. B had been dead for 20 s, and the log still listed its pin. `remove D` read the log and exited 0.
3. Everyone who had a file's key left or died. Two copies remained that nobody could read, and no command said so.

The log says what devices once announced. All three took that for the present state.

## How a removed device returns a copy

The options were reasoned, and only the last was built.

| Option | Verdict |
|---|---|
| Keep links to a removed device until its pins are handed over | Delays cutting off a stolen device, and fails if the other holder dies later |
| Current devices pull from removed ones | Needs the removed device's holdings and address. In sequence 1 its holdings may have reached only B |
| A restricted link that carries only swarm messages | The swarm tells its peers about coordinators, other fetchers and their pieces. Every present and future message would need a filter |
| One guest request for each piece | A guest request holds 256 KiB and a piece up to 4 MiB. 80 GB would take 305,000 TLS handshakes |
| Upload every pin at the removal | Terabytes from a storage device, which ordinary repair copies anyway |
| The removed device offers file IDs, and streams the accepted file in order | Chosen. Its only coupling to the transfer engine is `CopyImport`, which adds verified pieces to an ordinary fetch |

The receiver accepts a file if no current holder confirms it now. Waiting for `repair_delay` would save uploads for files
whose holders only sleep, but a removed machine is usually about to be wiped. The cost is an evictable copy.

The reply has the first missing index, not the set of missing pieces. That suffices to resume, and says less.

The first version offered what the replica believed complete. Rereading it showed that a removed device with an unplugged
store would then make every device in turn reserve space for an upload that never starts. It now asks the store first.

Not handled: a removed device stops offering a copy in which it finds a damaged piece, so two damaged copies on removed
devices are not combined. The throughput of the single connection was not measured.

## Reinstatement

A suspended device keeps dialing the devices that it knows as current, and a link brings it the entry that undoes the
removal. If a stolen admin suspended nearly everyone, those devices are few and may sleep, and a device that is already
reinstated is refused by those that are not. So a removed device also asks devices that it knows as removed. Their replies
are folded apart from the log, since they could otherwise deliver any entry through a device that returns later.

## What `remove` checks

| Option (reasoned) | Verdict |
|---|---|
| Use the presence that gossip records | It is up to 45 s old, which is sequence 2 |
| Demand receipts, as a release does | Every other holder would reread its copies: hours for a storage device. A removal deletes nothing, and rescue covers a copy that proves damaged |
| Require the full number of copies without the target | Every removal would need a drain, also that of a dead machine. Repair starts seconds after the removal |
| Fetch the endangered files to the admin's device | Possibly terabytes on a laptop. `drain` already moves copies to the right devices |
| One other device confirms each committed copy now | Chosen |

Requests start 10 ms apart and stop when every file is confirmed. A fixed pool of 64 connections would take 5 minutes for
2,000 sleeping devices at a 10 s timeout; this takes about 40 s. Both figures are computed, not measured. A file that the
target only caches is skipped while it keeps two pins, or any sleeping pair of holders would block the removal.

## Key holders

The wraps name their recipients, so one bit set for each epoch gives the holders of every key: 250 bytes an epoch for 2,000
devices. Files with equal sets are probed together. A test compares the sets with the keys that each device really unwraps.

The threshold is two members, not two devices, because one removal takes all devices of a member.

A key holder counts only if it answers. The failure detector watches holders of copies, which are mostly other devices, and
a timer that starts at the first `at-risk` would make that first answer wrong. The cost is that an old file whose last key
holders all sleep is listed until one wakes. `member_count` tells that case from a real loss.

## Keeping an uploaded copy

| Option | Result |
|---|---|
| Pin it only if it lies inside the reserve | In a test of seven uploads, the last one evicted an earlier copy |
| Always pin it | With the dead sharer's pin the log lists enough pins, so the second copy would wait for the repair delay of 3 days. An end-to-end test timed out |
| **Pin it inside the reserve, and otherwise evict it last** | Chosen. The mark is not stored, so a restart before the repair makes the copy ordinary cache |
