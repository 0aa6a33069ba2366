# Stale devices made each other ready

Found by the tests of the documented limits.

## How it showed

Two machines were off during a retraction, and started while their site was cut off. After 30 s both were `ready`, and
`fetch cut.mov` wrote the retracted cut without a warning.

## Cause

A device that had just started accepted one other such device after 30 s, and two after 2 s. A device that had just
woken accepted one after 2 s.

## Fix

Such devices answer users, and vouch for other devices, only as a quorum: most of the group, most of its storage
devices, or 33 devices in most of its sites. Fewer report `isolated`. They still save and repair among themselves.
Storage devices probe each other directly, since random draws would rarely find them among 2,000 devices.

## Other attempts and what remains

The first fix kept a minority from becoming ready at all.
`grace_period_counts_the_downtime_after_the_retraction_arrives` then failed: the survivors of a group would have stopped
repairing.

A majority alone was rejected by calculation: at 4 probes in 1.5 s, a device needs over 6 minutes to reach 1,000 others.
A quorum is evidence, not proof: a restarted majority can lack a retraction that only the silent minority has.

## Test

`two_stale_devices_wait_for_the_rest_of_the_group`, `started_minority_is_isolated_unless_it_has_most_storage_devices`
and `woken_minority_is_isolated_and_vouches_for_no_started_device`.
`replacement_by_a_removed_device_is_marked_and_reaches_neither_a_name_nor_a_subscription` used a stale pair in its
set-up, which now includes the only storage device.

`dial_out_only_devices_send_and_receive_gossip` failed too. The first guess
was that a search cannot find a quorum of devices that accept no connections, so a device now also probes those that probe
it. The cause was another: a failed dial to such a device ended the subscription that it had made meanwhile.

## Cost

If every machine of a group was off, the queries of a minority without most storage devices need `--offline`, until more
machines start or the dead ones are removed.
