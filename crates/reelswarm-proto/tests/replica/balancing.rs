//! Storage devices even out their utilization, and move each byte once.

use std::time::Duration;

use reelswarm_crypto::FileId;

use crate::cluster::{Cluster, FILE_BYTES};
use crate::placement::create_cluster;
use crate::rebalancing::{assert_no_further_requests, wait_for_pinners};
use crate::repair::save_files;

const QUOTA_BYTES: u64 = 200 * FILE_BYTES;

/// Nodes 1, 2 and 3 are storage devices of equal size in three sites, and have 40 pins each.
fn fill_storage_devices(rng_seed: u64) -> (Cluster, Vec<FileId>) {
    let mut cluster = create_cluster("aabc", &[1, 2, 3], rng_seed);
    cluster.reconfigure_nodes(1..4, |node| node.settings.quota_bytes = Some(QUOTA_BYTES));
    let file_ids = Vec::from_iter((1..4).flat_map(|index| save_files(&mut cluster, index, 20, FILE_BYTES)));
    wait_for_pinners(&mut cluster, &file_ids, |pinners| matches!(pinners, [1..=3, _]));
    cluster.advance_clock(Duration::from_mins(2));
    (cluster, file_ids)
}

fn add_storage_device(cluster: &mut Cluster, site: &str, quota_bytes: u64) -> usize {
    let index = cluster.add_member(site);
    cluster.reconfigure_nodes([index], |node| {
        (node.info.is_storage, node.settings.quota_bytes) = (true, Some(quota_bytes))
    });
    index
}

fn count_pins(cluster: &Cluster, index: usize, file_ids: &[FileId]) -> usize {
    file_ids.iter().filter(|&&file_id| cluster.list_pinners(file_id).contains(&index)).count()
}

#[track_caller]
fn assert_two_sites(cluster: &mut Cluster, file_ids: &[FileId]) {
    wait_for_pinners(cluster, file_ids, |pinners| pinners.len() == 2);
    assert_eq!(cluster.get_replica(0).list_weakly_held_files(file_ids), []);
}

#[test]
fn new_storage_device_receives_its_share_of_the_capacity_with_one_transfer_for_each_pin() {
    for (site, quota_bytes, share) in [("d", QUOTA_BYTES, 30), ("a", QUOTA_BYTES, 30), ("d", 2 * QUOTA_BYTES, 48)] {
        let (mut cluster, file_ids) = fill_storage_devices(1);
        let fetch_count = cluster.count_started_fetches();
        let index = add_storage_device(&mut cluster, site, quota_bytes);
        cluster.advance_clock(Duration::from_mins(2));
        assert_no_further_requests(&mut cluster);
        let pin_count = count_pins(&cluster, index, &file_ids);
        assert!(pin_count.abs_diff(share) <= share / 10, "site={site}, share={share}, pin_count={pin_count}");
        assert_eq!(cluster.count_started_fetches() - fetch_count, pin_count);
        assert_two_sites(&mut cluster, &file_ids);
    }
}

#[test]
fn balancing_keeps_two_pins_and_ends_despite_power_losses() {
    let (mut cluster, file_ids) = fill_storage_devices(2);
    let index = add_storage_device(&mut cluster, "d", QUOTA_BYTES);
    cluster.nodes[index].fetch_bytes_per_second = FILE_BYTES / 2;
    for step_index in 0..2000 {
        if step_index % 170 == 0 {
            cluster.start_node(1 + step_index % 4);
        }
        cluster.run_step();
        assert!(file_ids.iter().all(|&file_id| cluster.list_pinners(file_id).len() >= 2));
    }
    cluster.advance_clock(Duration::from_mins(6));
    assert_no_further_requests(&mut cluster);
    assert_two_sites(&mut cluster, &file_ids);
    assert!(count_pins(&cluster, index, &file_ids) >= 24);
}
