//! Tests of large differences and high write rates.

use std::time::Duration;

use reelswarm_log::EntryId;

use super::cluster::{Cluster, Traffic, get_device_id};
use super::start_cluster;
use crate::sync::EntryClass::{Background, Urgent};
use crate::sync::{ShortId, SyncAction, SyncMessage};

const DEVICE_COUNT: usize = 80;
const BACKLOG_COUNT: usize = 400;

/// Returns two sites that are separated, and the entries that only the first has.
pub fn start_partitioned_cluster() -> (Cluster, Vec<EntryId>) {
    let mut cluster = start_cluster(DEVICE_COUNT, 2);
    cluster.is_blocked = |first, second| first % 2 != second % 2;
    let first_site: Vec<_> = (0..DEVICE_COUNT).step_by(2).collect();
    cluster.preload_entries(&first_site, Background, BACKLOG_COUNT as u32);
    cluster.advance_seconds(10);
    cluster.traffic = Traffic::default();
    let backlog_ids = cluster.nodes[0].entries.keys().copied().collect();
    (cluster, backlog_ids)
}

/// Publishes 25 entries a second, one by each of `authors`.
pub fn run_storm(cluster: &mut Cluster, authors: impl IntoIterator<Item = usize>) {
    for author in authors {
        cluster.publish_entry(author % cluster.nodes.len(), Background);
        cluster.advance_clock(Duration::from_millis(40));
    }
}

#[test]
fn backlog_enters_a_site_about_once_and_spreads_by_gossip() {
    let (mut cluster, _) = start_partitioned_cluster();
    cluster.is_blocked = |_, _| false;
    let delay = cluster.run_until(5, Cluster::is_converged);
    let traffic = cluster.traffic;
    println!("{delay:?}, {traffic:?}");
    assert!(traffic.cross_site_copy_count <= 3 * BACKLOG_COUNT);
    let listed_id_count: usize = traffic.listed_id_counts_by_site.values().sum();
    assert!(listed_id_count <= DEVICE_COUNT / 8 * BACKLOG_COUNT, "expected sessions on few nodes");
}

#[test]
fn continuing_storm_does_not_suppress_the_backlog() {
    let (mut cluster, backlog_ids) = start_partitioned_cluster();
    run_storm(&mut cluster, 0..200);
    cluster.is_blocked = |_, _| false;
    run_storm(&mut cluster, 0..200);
    assert!(cluster.nodes.iter().all(|node| backlog_ids.iter().all(|id| node.entries.contains_key(id))));
}

#[test]
fn storm_causes_no_dials_for_background_entries_or_suspended_submissions() {
    let (mut cluster, _) = start_partitioned_cluster();
    (0..DEVICE_COUNT).for_each(|author| _ = cluster.publish_entry(author, Urgent));
    cluster.advance_seconds(50);
    // A burst starts the storm in both sites.
    (0..300).for_each(|number| _ = cluster.publish_entry(number % 2, Background));
    run_storm(&mut cluster, 0..200);
    cluster.traffic = Traffic::default();
    cluster.is_blocked = |_, _| false;
    run_storm(&mut cluster, 0..100);
    cluster.run_until(10, Cluster::is_converged);
    assert_eq!(cluster.traffic.submission_dial_count, 0);
}

#[test]
fn authors_dial_neither_a_site_that_does_not_answer_nor_one_that_returns() {
    let (mut cluster, _) = start_partitioned_cluster();
    (0..20).for_each(|author| _ = cluster.publish_entry(author, Urgent));
    cluster.advance_seconds(50);
    cluster.traffic = Traffic::default();
    (0..20).for_each(|author| _ = cluster.publish_entry(author, Background));
    cluster.is_blocked = |_, _| false;
    cluster.run_until(10, Cluster::is_converged);
    assert_eq!(cluster.traffic.submission_dial_count, 0);
}

#[test]
fn site_that_is_cut_off_samples_at_its_normal_rate() {
    let (mut cluster, _) = start_partitioned_cluster();
    cluster.advance_seconds(60);
    // Each site samples 5 times a second, and half of the samples go to the other.
    assert!(cluster.traffic.cross_site_probe_count <= 60 * 6, "{:?}", cluster.traffic);
}

#[test]
fn session_does_not_request_superseded_entries() {
    let mut cluster = start_cluster(2, 2);
    cluster.preload_entries(&[1], Background, 200);
    for entry_id in cluster.nodes[1].entries.keys().copied().collect::<Vec<_>>() {
        cluster.nodes[0].synchronizer.record_superseded_entry(entry_id);
    }
    cluster.preload_entries(&[1], Background, 3);
    cluster.advance_seconds(10);
    assert_eq!((cluster.nodes[0].entries.len(), cluster.traffic.entry_copy_count), (3, 3));
}

#[test]
fn backlog_is_divided_among_its_sources_and_not_requested_again_while_a_slow_link_may_deliver_it() {
    let mut node = Cluster::new(4, 1, 1).nodes.swap_remove(0);
    let short_ids: Vec<_> = (0..300u64).map(|number| ShortId(number.to_be_bytes())).collect();
    for sender in 1..4 {
        let message = SyncMessage::Announce { short_ids: short_ids.clone() };
        node.synchronizer.handle_message(get_device_id(sender), message, &node.entries, Duration::ZERO);
    }
    let mut requests = Vec::new();
    for time_ms in (0..=3500).step_by(500) {
        for action in node.synchronizer.poll_actions(&node.entries, Duration::from_millis(time_ms)) {
            if let SyncAction::Send { message: SyncMessage::Pull { short_ids }, .. } = action {
                requests.push((time_ms, short_ids.len()));
            }
        }
    }
    assert_eq!(requests, [(0, 128), (0, 128), (0, 44), (3500, 128), (3500, 128)]);
}

#[test]
fn full_announcement_does_not_wait_for_the_batch_interval() {
    let mut cluster = start_cluster(30, 1);
    run_storm(&mut cluster, 0..100);
    (0..64).for_each(|_| _ = cluster.publish_entry(0, Background));
    let entry_id = cluster.publish_entry(0, Background);
    (0..64).for_each(|_| _ = cluster.publish_entry(0, Background));
    let delay = cluster.run_until(5, |cluster| cluster.nodes.iter().all(|node| node.entries.contains_key(&entry_id)));
    assert!(delay < Duration::from_millis(100), "{delay:?}");
}
