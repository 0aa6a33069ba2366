//! When a device counts as reconciled (invariant I4), and when its entries count as propagated.

use std::collections::VecDeque;
use std::time::Duration;

use reelswarm_log::EntryId;

use super::cluster::{Cluster, get_device_id};
use super::start_cluster;
use crate::sync::EntryClass::Urgent;
use crate::sync::index::Partition;
use crate::sync::message::SetSummary;
use crate::sync::{IndexOrigin, SyncAction, SyncMessage, SyncState};

fn is_any_resuming(cluster: &Cluster) -> bool {
    cluster.nodes.iter().any(|node| node.synchronizer.is_resuming())
}

#[test]
fn reply_from_before_a_suspension_does_not_end_the_catch_up() {
    for suspension_seconds in [2, 20] {
        let mut cluster = start_cluster(2, 1);
        let (node, mut now) = (&mut cluster.nodes[0], cluster.now);
        let answer_probe = |action| match action {
            SyncAction::Send { message: SyncMessage::Probe { mut summary, timestamp_ms, .. }, .. } => {
                summary.is_syncing = false;
                Some(SyncMessage::ProbeReply { summary, is_subscribed: true, timestamp_ms })
            }
            _ => None,
        };
        let old_reply = loop {
            now += Duration::from_millis(100);
            if let Some(reply) = node.synchronizer.poll_actions(&node.entries, now).into_iter().find_map(answer_probe) {
                break reply;
            }
        };
        now += Duration::from_secs(suspension_seconds);
        let new_reply = node.synchronizer.poll_actions(&node.entries, now).into_iter().find_map(answer_probe).unwrap();
        node.synchronizer.handle_message(get_device_id(1), old_reply, &node.entries, now);
        node.synchronizer.poll_actions(&node.entries, now);
        assert!(node.synchronizer.is_resuming());
        node.synchronizer.handle_message(get_device_id(1), new_reply, &node.entries, now);
        node.synchronizer.poll_actions(&node.entries, now);
        assert!(!node.synchronizer.is_resuming());
    }
}

#[test]
fn short_suspension_loads_the_missed_entries() {
    let mut cluster = start_cluster(12, 2);
    cluster.nodes[0].is_frozen = true;
    cluster.publish_entry(1, Urgent);
    cluster.advance_seconds(2);
    cluster.nodes[0].is_frozen = false;
    cluster.advance_clock(Duration::from_millis(300));
    assert!(cluster.is_converged() && !is_any_resuming(&cluster));
}

#[test]
fn repeated_stalls_of_every_device_cause_bounded_traffic_and_delay() {
    const NODE_COUNT: usize = 30;
    const STALL_COUNT: usize = 10;
    let mut cluster = start_cluster(NODE_COUNT, 1);
    let mut max_delay = Duration::ZERO;
    for _ in 0..STALL_COUNT {
        cluster.nodes.iter_mut().for_each(|node| node.is_frozen = true);
        cluster.advance_seconds(2);
        for node in &mut cluster.nodes {
            node.is_frozen = false;
            node.synchronizer.advance_clock(cluster.now);
        }
        max_delay = max_delay.max(cluster.run_until(3, |cluster| !is_any_resuming(cluster)));
        assert!((0..NODE_COUNT).all(|index| cluster.get_state(index) == SyncState::Ready));
    }
    let bytes_per_stall = cluster.traffic.wire_bytes / NODE_COUNT / STALL_COUNT;
    println!("stall of every device: {bytes_per_stall} B per node, at most {max_delay:?}");
    assert!(bytes_per_stall < 20_000);
}

#[test]
fn two_stale_devices_wait_for_the_rest_of_the_group() {
    for own_entry_count in [0, 10] {
        let mut cluster = Cluster::new(6, 1, 1);
        cluster.preload_entries(&[0, 1, 2, 3, 4, 5], Urgent, own_entry_count);
        cluster.preload_entries(&[2, 3, 4, 5], Urgent, 10);
        if own_entry_count == 0 {
            cluster.nodes[..2].iter_mut().for_each(|node| node.synchronizer.set_index_origin(IndexOrigin::Empty));
        }
        cluster.is_blocked = |first, second| (first < 2) != (second < 2);
        cluster.advance_seconds(25);
        assert_eq!([0, 1, 2].map(|index| cluster.nodes[index].synchronizer.has_reconciled()), [false, false, true]);
        // The two may be all that is left of the group, unless they have no entries.
        cluster.advance_seconds(100);
        assert_eq!(cluster.nodes[0].synchronizer.has_reconciled(), own_entry_count > 0);
        assert!(!cluster.nodes[0].synchronizer.has_reached_group());
        cluster.is_blocked = |_, _| false;
        cluster.run_until(10, |cluster| cluster.is_converged() && cluster.get_state(0) == SyncState::Ready);
    }
}

#[test]
fn empty_device_works_with_a_lone_stale_peer_as_an_isolated_pair() {
    let mut cluster = Cluster::new(6, 1, 1);
    cluster.preload_entries(&[1, 2, 3, 4, 5], Urgent, 10);
    cluster.nodes[0].synchronizer.set_index_origin(IndexOrigin::Empty);
    cluster.nodes[0].synchronizer.record_history();
    cluster.is_blocked = |first, second| (first < 2) != (second < 2);
    cluster.advance_seconds(45);
    assert_eq!(list_request_states::<2>(&cluster), [SyncState::Isolated; 2]);
    assert!(cluster.nodes[0].synchronizer.has_reconciled() && !cluster.nodes[0].synchronizer.has_reached_group());
    cluster.is_blocked = |_, _| false;
    cluster.run_until(15, |cluster| list_request_states::<2>(cluster) == [SyncState::Ready; 2]);
}

fn list_request_states<const N: usize>(cluster: &Cluster) -> [SyncState; N] {
    std::array::from_fn(|index| cluster.nodes[index].synchronizer.get_request_state())
}

#[test]
fn storage_device_that_has_lost_its_database_is_no_quorum() {
    let mut cluster = Cluster::new(5, 1, 1);
    cluster.preload_entries(&[1, 2, 3, 4], Urgent, 10);
    for node in &mut cluster.nodes {
        node.synchronizer.set_storage_role(get_device_id(0), true);
        node.synchronizer.record_established_device(get_device_id(0));
    }
    cluster.nodes[0].synchronizer.set_index_origin(IndexOrigin::Empty);
    cluster.nodes[0].synchronizer.record_history();
    cluster.is_blocked = |first, second| (first < 2) != (second < 2);
    cluster.advance_seconds(60);
    assert_eq!(list_request_states::<2>(&cluster), [SyncState::Isolated; 2]);
    cluster.is_blocked = |_, _| false;
    cluster.run_until(15, |cluster| list_request_states::<2>(cluster) == [SyncState::Ready; 2]);
}

#[test]
fn new_devices_complete_a_quorum_only_if_most_established_devices_answer() {
    for new_origin in [IndexOrigin::Empty, IndexOrigin::New] {
        // Device 0 is the inviter, 1 and 2 are new, and 1 is the only storage device. Nobody reaches 3 and 4.
        for (established_indexes, expected) in [(&[0, 3, 4][..], SyncState::Isolated), (&[0], SyncState::Ready)] {
            let mut cluster = Cluster::new(5, 1, 1);
            cluster.preload_entries(&[0, 3, 4], Urgent, 10);
            for node in &mut cluster.nodes {
                node.synchronizer.set_storage_role(get_device_id(1), true);
                node.synchronizer.record_history();
                for &index in established_indexes {
                    node.synchronizer.record_established_device(get_device_id(index));
                }
            }
            cluster.nodes[1..3].iter_mut().for_each(|node| node.synchronizer.set_index_origin(new_origin));
            cluster.is_blocked = |first, second| (first < 3) != (second < 3);
            cluster.advance_seconds(60);
            assert_eq!(list_request_states::<3>(&cluster), [expected; 3]);
            cluster.is_blocked = |_, _| false;
            cluster.run_until(15, |cluster| list_request_states::<3>(cluster) == [SyncState::Ready; 3]);
            assert_eq!(cluster.nodes[1].synchronizer.get_index_origin(), IndexOrigin::Group);
        }
    }
}

#[test]
fn woken_minority_is_isolated_and_vouches_for_no_started_device() {
    let mut cluster = start_cluster(8, 1);
    cluster.is_blocked = |first, second| (first < 3) != (second < 3);
    cluster.nodes[..3].iter_mut().for_each(|node| node.is_frozen = true);
    cluster.advance_seconds(60);
    cluster.nodes[..3].iter_mut().for_each(|node| node.is_frozen = false);
    cluster.nodes[2].synchronizer.restart_reconciliation();
    cluster.advance_seconds(60);
    assert_eq!(list_request_states::<3>(&cluster), [SyncState::Isolated; 3]);
    assert_eq!([0, 1, 2].map(|index| cluster.nodes[index].synchronizer.has_reached_group()), [true, true, false]);
    cluster.is_blocked = |_, _| false;
    cluster.run_until(15, |cluster| list_request_states::<3>(cluster) == [SyncState::Ready; 3]);
}

#[test]
fn session_that_missed_a_listed_entry_does_not_end_the_catch_up() {
    let mut cluster = start_cluster(2, 1);
    cluster.preload_entries(&[1], Urgent, 1);
    // The peer lists the entry and then cannot read it, as after a compaction.
    let entries = std::mem::take(&mut cluster.nodes[1].entries);
    cluster.nodes[0].synchronizer.restart_reconciliation();
    cluster.advance_seconds(6);
    assert_eq!(cluster.get_state(0), SyncState::Syncing);
    cluster.nodes[1].entries = entries;
    cluster.run_until(5, |cluster| cluster.get_state(0) == SyncState::Ready);
    assert!(cluster.is_converged());
}

#[test]
fn catch_up_receives_the_successor_of_an_entry_that_is_compacted_between_two_listings() {
    let mut cluster = start_cluster(2, 2);
    cluster.preload_entries(&[0, 1], Urgent, 2000);
    cluster.preload_entries(&[1], Urgent, 1);
    let is_missing = |cluster: &Cluster, id: &EntryId| !cluster.nodes[0].entries.contains_key(id);
    let compacted_id = *cluster.nodes[1].entries.keys().find(|id| is_missing(&cluster, id)).unwrap();
    cluster.nodes[0].synchronizer.restart_reconciliation();
    let mut successor_id = None;
    let (mut queue, now) = (VecDeque::new(), cluster.now);
    let summary = SetSummary { root: cluster.nodes[1].synchronizer.get_root(), is_syncing: false };
    queue.push_back((0, SyncMessage::SetChanged { summary }));
    while let Some((index, message)) = queue.pop_front() {
        let is_content_query = matches!(message, SyncMessage::QueryRanges { partition: Partition::Content, .. });
        let node = &mut cluster.nodes[index];
        node.synchronizer.handle_message(get_device_id(1 - index), message, &node.entries, now);
        let mut actions = VecDeque::from(node.synchronizer.poll_actions(&node.entries, now));
        while let Some(action) = actions.pop_front() {
            match action {
                SyncAction::Send { message, .. } => queue.push_back((1 - index, message)),
                SyncAction::Verify { batch_id, entries } => {
                    node.apply_batch(batch_id, entries, now);
                    actions.extend(node.synchronizer.poll_actions(&node.entries, now));
                }
                SyncAction::Disconnect { .. } => {}
            }
        }
        if is_content_query && index == 1 && successor_id.is_none() {
            cluster.nodes[1].entries.remove(&compacted_id);
            cluster.nodes[1].synchronizer.remove_entry(compacted_id);
            cluster.preload_entries(&[1], Urgent, 1);
            successor_id = cluster.nodes[1].entries.keys().copied().find(|id| is_missing(&cluster, id));
            cluster.nodes[1].synchronizer.record_successor(successor_id.unwrap());
        }
        if cluster.get_state(0) == SyncState::Ready {
            break;
        }
    }
    assert!(cluster.get_state(0) == SyncState::Ready && !is_missing(&cluster, &successor_id.unwrap()));
}

#[test]
fn started_minority_is_isolated_unless_it_has_most_storage_devices() {
    for (storage_indexes, expected) in [([0, 8, 9], SyncState::Isolated), ([0, 1, 9], SyncState::Ready)] {
        let mut cluster = Cluster::new(10, 1, 1);
        cluster.preload_entries(&Vec::from_iter(0..10), Urgent, 10);
        for node in &mut cluster.nodes {
            storage_indexes.iter().for_each(|&index| node.synchronizer.set_storage_role(get_device_id(index), true));
        }
        cluster.is_blocked = |first, second| (first < 4) != (second < 4);
        cluster.advance_seconds(60);
        assert_eq!(list_request_states::<4>(&cluster), [expected; 4]);
        // The survivors of a group become its majority once the others are removed.
        for node in &mut cluster.nodes[..4] {
            (4..8).for_each(|index| node.synchronizer.remove_device(get_device_id(index)));
        }
        cluster.run_until(15, |cluster| list_request_states::<4>(cluster) == [SyncState::Ready; 4]);
    }
}

#[test]
fn restarted_site_loads_the_entries_of_another_site_before_it_is_ready() {
    let mut cluster = start_cluster(24, 2);
    let (restarted_indexes, other_indexes): (Vec<_>, Vec<_>) = (0..24).partition(|index| index % 2 == 0);
    cluster.preload_entries(&other_indexes, Urgent, 10);
    restarted_indexes.iter().for_each(|&index| cluster.nodes[index].is_frozen = true);
    cluster.advance_seconds(20);
    for &index in &restarted_indexes {
        cluster.nodes[index].is_frozen = false;
        cluster.nodes[index].synchronizer.restart_reconciliation();
    }
    cluster.run_until(5, |cluster| {
        let ready_nodes = cluster.nodes.iter().filter(|node| node.synchronizer.has_reconciled());
        ready_nodes.inspect(|node| assert_eq!(node.entries.len(), 10)).count() == 24
    });
}

#[test]
fn entry_is_propagated_only_once_another_device_has_it() {
    let mut cluster = start_cluster(6, 2);
    cluster.is_blocked = |sender, _| sender == 0;
    let entry_id = cluster.publish_entry(0, Urgent);
    cluster.nodes[0].synchronizer.track_propagation(entry_id);
    cluster.advance_seconds(20);
    assert!(!cluster.nodes[0].synchronizer.is_propagated());
    cluster.is_blocked = |_, _| false;
    cluster.run_until(15, |cluster| cluster.nodes[0].synchronizer.is_propagated());
    assert!(cluster.nodes[1..].iter().any(|node| node.entries.contains_key(&entry_id)));
}

#[test]
fn catch_up_ends_only_with_the_entries_of_each_requested_peer() {
    for rng_seed in 0..10 {
        let mut cluster = Cluster::new(60, 3, rng_seed);
        cluster.advance_seconds(10);
        cluster.is_blocked = |first, second| first % 3 != second % 3;
        let entry_ids = [1, 2].map(|node_index| cluster.publish_entry(node_index, Urgent));
        cluster.advance_seconds(20);
        cluster.nodes[0].synchronizer.start_catch_up(&(1..40).map(get_device_id).collect(), cluster.now);
        cluster.advance_seconds(3);
        assert!(!cluster.nodes[0].synchronizer.is_caught_up(), "rng_seed={rng_seed}");
        cluster.is_blocked = |_, _| false;
        cluster.run_until(25, |cluster| cluster.nodes[0].synchronizer.is_caught_up());
        assert!(entry_ids.iter().all(|id| cluster.nodes[0].entries.contains_key(id)), "rng_seed={rng_seed}");
    }
}

#[test]
fn removal_needs_a_quorum_unless_only_its_targets_are_silent() {
    let cluster = Cluster::new(6, 1, 1);
    let has_quorum = |answering: &[usize], removed: &[usize]| {
        let [answering, removed] = [answering, removed].map(|indexes| indexes.iter().copied().map(get_device_id));
        cluster.nodes[0].synchronizer.has_removal_quorum(&answering.collect(), &removed.collect(), get_device_id(5))
    };
    assert!(has_quorum(&[1, 2, 3], &[4]) && has_quorum(&[1, 5], &[4]) && has_quorum(&[1], &[2, 3, 4, 5]));
    assert!(!has_quorum(&[1, 2], &[4]) && !has_quorum(&[5], &[5]) && !has_quorum(&[], &[1, 2, 3, 4, 5]));
}
