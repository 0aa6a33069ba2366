//! Tests of the precedence that synchronization takes after a heal.

use std::collections::BTreeSet;
use std::time::Duration;

use super::cluster::{Cluster, Node, Traffic, encode_entry, get_device_id, summarize_entry};
use super::start_cluster;
use super::storms::{run_storm, start_partitioned_cluster};
use crate::sync::EntryClass::{Background, Urgent};
use crate::sync::{PushedEntry, ShortId, SiteId, SyncAction, SyncMessage};

fn count_backlogs(cluster: &Cluster, site_index: usize) -> usize {
    cluster.nodes.iter().skip(site_index).step_by(2).filter(|node| node.synchronizer.has_backlog()).count()
}

fn send_notice(cluster: &mut Cluster, sender: usize, receiver: usize, nonce: u32) {
    let (node, source_site) = (&mut cluster.nodes[receiver], SiteId::from_name("other"));
    let message = SyncMessage::Backlog { nonce, source_site };
    node.synchronizer.handle_message(get_device_id(sender), message, &node.entries, cluster.now);
}

#[test]
fn whole_site_has_precedence_before_its_backlog_arrives_and_not_long_after() {
    let (mut cluster, _) = start_partitioned_cluster();
    cluster.is_blocked = |_, _| false;
    cluster.run_until(5, |cluster| count_backlogs(cluster, 1) == cluster.nodes.len() / 2);
    assert!(cluster.nodes[1].entries.is_empty());
    cluster.run_until(5, Cluster::is_converged);
    assert!((1..=3).contains(&count_backlogs(&cluster, 0)), "expected only the devices that serve the backlog");
    cluster.advance_seconds(4);
    assert_eq!([0, 1].map(|site_index| count_backlogs(&cluster, site_index)), [0, 0]);
}

#[test]
fn storm_without_a_partition_takes_no_precedence() {
    let mut cluster = start_cluster(80, 2);
    for round in 0..30 {
        run_storm(&mut cluster, 25 * round..25 * (round + 1));
        assert_eq!([0, 1].map(|site_index| count_backlogs(&cluster, site_index)), [0, 0], "round={round}");
    }
}

#[test]
fn endless_notices_leave_most_of_the_time_to_transfers() {
    let mut cluster = start_cluster(4, 2);
    let mut backlog_seconds = 0;
    for nonce in 0..400 {
        send_notice(&mut cluster, 2, 0, nonce);
        cluster.advance_clock(Duration::from_millis(500));
        backlog_seconds += usize::from(cluster.nodes[0].synchronizer.has_backlog());
        cluster.advance_clock(Duration::from_millis(500));
    }
    assert!((100..=130).contains(&backlog_seconds), "backlog_seconds={backlog_seconds}");
}

#[test]
fn site_that_is_behind_lists_only_samples_of_its_entries() {
    let mut cluster = start_cluster(80, 2);
    let second_site: Vec<_> = (1..80).step_by(2).collect();
    cluster.preload_entries(&Vec::from_iter(0..80), Background, 1000);
    cluster.publish_entry(1, Urgent);
    cluster.run_until(5, Cluster::is_converged);
    cluster.advance_seconds(1);
    // The first site lacks nothing, and the second cannot pull what it lacks.
    let first_site: Vec<_> = (0..80).step_by(2).collect();
    let initial_ids: Vec<_> = cluster.nodes[0].entries.keys().copied().collect();
    cluster.preload_entries(&first_site, Background, 400);
    let new_ids: Vec<_> = cluster.nodes[0].entries.keys().copied().filter(|id| !initial_ids.contains(id)).collect();
    for &index in &second_site {
        new_ids.iter().for_each(|&id| cluster.nodes[index].synchronizer.record_superseded_entry(id));
    }
    cluster.traffic = Traffic::default();
    cluster.advance_seconds(8);
    // No entry of the first site has arrived in the second, so sessions in that direction list everything.
    let listed_id_counts = cluster.traffic.listed_id_counts_by_site;
    assert!(2 * listed_id_counts[&1] < listed_id_counts[&0], "listed_id_counts={listed_id_counts:?}");
}

#[test]
fn entry_of_a_device_that_never_catches_up_is_still_pulled() {
    let mut cluster = start_cluster(2, 1);
    cluster.preload_entries(&[0, 1], Background, 2000);
    let initial_ids: BTreeSet<_> = cluster.nodes[0].entries.keys().copied().collect();
    cluster.preload_entries(&[0], Background, 1000);
    for entry_id in Vec::from_iter(cluster.nodes[0].entries.keys().copied().filter(|id| !initial_ids.contains(id))) {
        cluster.nodes[1].synchronizer.record_superseded_entry(entry_id);
    }
    cluster.preload_entries(&[1], Background, 1);
    cluster.run_until(30, |cluster| cluster.nodes[0].entries.len() == 3001);
}

#[test]
fn device_that_still_awaits_its_backlog_keeps_the_precedence() {
    for (missing_count, expected) in [(10, false), (1000, true)] {
        let mut cluster = start_cluster(4, 2);
        send_notice(&mut cluster, 2, 0, 1);
        let short_ids = (0..missing_count).map(|number: u64| ShortId(number.to_be_bytes())).collect();
        let node = &mut cluster.nodes[0];
        node.synchronizer.handle_message(
            get_device_id(2),
            SyncMessage::Announce { short_ids },
            &node.entries,
            cluster.now,
        );
        cluster.advance_seconds(6);
        assert_eq!(cluster.nodes[0].synchronizer.has_backlog(), expected, "missing_count={missing_count}");
    }
}

#[test]
fn neighbour_that_answers_late_keeps_its_link_during_a_backlog() {
    for has_backlog in [false, true] {
        let mut cluster = start_cluster(2, 1);
        cluster.nodes[1].is_frozen = true;
        for nonce in 0..10 {
            if has_backlog {
                send_notice(&mut cluster, 1, 0, nonce);
            }
            cluster.advance_seconds(1);
        }
        assert_eq!(cluster.nodes[0].synchronizer.list_neighbours().len(), usize::from(has_backlog));
    }
}

/// Returns a node to which two peers have announced `entry_count` entries, and those entries.
fn announce_entries(entry_count: u32, superseded_count: usize) -> (Node, Vec<PushedEntry>) {
    let mut node = Cluster::new(3, 1, 1).nodes.swap_remove(0);
    let mut entries = Vec::new();
    for encoding in (0..entry_count).map(|number| encode_entry(1, Background, number)) {
        let entry_id = summarize_entry(&encoding).unwrap().entry_id;
        if entries.len() < superseded_count {
            node.synchronizer.record_superseded_entry(entry_id);
        }
        entries.push(PushedEntry { short_id: entry_id.into(), encoding: encoding.into() });
    }
    for sender in [1, 2] {
        let message = SyncMessage::Announce { short_ids: entries.iter().map(|entry| entry.short_id).collect() };
        node.synchronizer.handle_message(get_device_id(sender), message, &node.entries, Duration::ZERO);
    }
    (node, entries)
}

fn count_pulled_entries(node: &mut Node, time_ms: u64) -> usize {
    let (now, mut pulled_count) = (Duration::from_millis(time_ms), 0);
    for action in node.synchronizer.poll_actions(&node.entries, now) {
        match action {
            SyncAction::Send { message: SyncMessage::Pull { short_ids }, .. } => pulled_count += short_ids.len(),
            SyncAction::Verify { batch_id, entries } => node.apply_batch(batch_id, entries, now),
            _ => {}
        }
    }
    pulled_count
}

#[test]
fn superseded_entries_are_not_pulled() {
    let (mut node, entries) = announce_entries(10, 3);
    assert_eq!(count_pulled_entries(&mut node, 0), 7);
    let message = SyncMessage::Push { entries: entries[5..].to_vec() };
    node.synchronizer.handle_message(get_device_id(1), message, &node.entries, Duration::ZERO);
    assert_eq!([0, 900].map(|time_ms| count_pulled_entries(&mut node, time_ms)), [0, 0]);
    assert_eq!(node.entries.len(), 5);
}

#[test]
fn pulls_that_are_lost_with_a_link_go_to_another_source_at_once() {
    let (mut node, _) = announce_entries(10, 0);
    assert_eq!(count_pulled_entries(&mut node, 0), 10);
    node.synchronizer.handle_disconnect(get_device_id(1), Duration::ZERO);
    assert_eq!(count_pulled_entries(&mut node, 1), 10);
}
