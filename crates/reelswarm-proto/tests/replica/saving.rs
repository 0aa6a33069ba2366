//! `pending`, `saved` and `failed`, and the placement of replicas (P3, I10).

use std::collections::BTreeMap;
use std::time::Duration;

use reelswarm_crypto::FileId;
use reelswarm_log::FileState;
use reelswarm_proto::durability::DurabilityMessage;
use reelswarm_proto::replica::{Command, ControlMessage, ErrorClass, Event, ReplicaError, ShareState, SpacePurpose};

use crate::cluster::{Cluster, FILE_BYTES, STEP, TIMEOUT, describe_file};
use crate::node::{DiskMode, StoredCopy};

const LARGE_FILE_BYTES: u64 = 60_000_000_000;

fn has_sent_receipt(cluster: &Cluster, index: usize) -> bool {
    cluster.sent_messages.iter().any(|(sender, message)| {
        *sender == index
            && matches!(message, ControlMessage::Durability(DurabilityMessage::Reply { receipt: Some(_), .. }))
    })
}

#[test]
fn fetcher_that_finishes_before_the_replica_saves_the_share_and_the_replica_keeps_its_pieces() {
    let (mut cluster, replica, fetcher) = (Cluster::new("aba", 1), 1, 2);
    cluster.set_lan_limit(fetcher, Some(FILE_BYTES));
    cluster.nodes[replica].fetch_bytes_per_second = FILE_BYTES / 25;
    let file_id = cluster.begin_share(0, FILE_BYTES, 2);
    cluster.wait_until(|cluster| cluster.nodes[replica].started_fetch_count == 1);
    let _lease = cluster.reserve_space(fetcher, file_id, FILE_BYTES, SpacePurpose::Fetch).unwrap();
    cluster.finish_share(0, file_id);
    cluster.advance_clock(Duration::from_secs(2));
    let copy =
        StoredCopy { size_bytes: FILE_BYTES, completed_bytes: FILE_BYTES, is_committed: true, is_corrupt: false };
    cluster.nodes[fetcher].disk.copies.insert(file_id, copy);
    cluster.send_event(fetcher, Event::CopyCompleted { file_id, should_seed: true });
    assert!(cluster.wait_until_saved(0, file_id) < Duration::from_secs(3));
    cluster.wait_until(|cluster| cluster.list_pinners(file_id).contains(&replica));
    assert_eq!(cluster.count_started_fetches(), 1);
}

#[test]
fn requested_copies_are_spread_over_sites() {
    let mut cluster = Cluster::new("aabbcc", 2);
    let file_id = cluster.begin_share(0, FILE_BYTES, 3);
    cluster.finish_share(0, file_id);
    cluster.wait_until_saved(0, file_id);
    assert_eq!(cluster.list_pinners(file_id).len(), 3);
    cluster.advance_clock(TIMEOUT);
    let durability = cluster.get_replica(1).get_file_durability(file_id).unwrap();
    let pinned_copies = durability.copies.iter().filter(|copy| copy.is_pinned);
    assert_eq!(pinned_copies.map(|copy| copy.site.as_str()).collect::<String>(), "abc");
    assert!(durability.pinned_copy_count >= durability.required_copy_count);
    for copy_count in [0, 1, 17] {
        let result = cluster.run_command(
            0,
            Command::BeginShare {
                description: describe_file(1, copy_count),
                replaced_id: None,
                audience: None,
                recipients: Vec::new(),
            },
        );
        assert_eq!(result.unwrap_err(), ReplicaError::InvalidCopyCount(copy_count));
    }
}

#[test]
fn replica_fetches_during_sealing_despite_frozen_candidates() {
    for frozen_count in [0, 5] {
        let mut cluster = Cluster::new("aaabbbcc", 3);
        cluster.nodes[1..][..frozen_count].iter_mut().for_each(|node| node.partition = 1);
        let (start_time, transfer_time) = (cluster.now, Duration::from_secs(20));
        let file_id = cluster.begin_share(0, 2_000_000_000, 2);
        cluster.advance_clock(Duration::from_secs(8));
        cluster.assert_pending(0, file_id, "being sealed");
        cluster.finish_share(0, file_id);
        cluster.assert_pending(0, file_id, "1 of 2 devices (a replica has received");
        cluster.wait_until_saved(0, file_id);
        let ratio = (cluster.now - start_time).div_duration_f64(transfer_time);
        println!("frozen_count={frozen_count} simulated ratio={ratio:.3}");
        assert!(ratio < 1.1);
        assert_eq!(cluster.count_started_fetches(), 1);
    }
}

#[test]
fn stalled_or_frozen_replica_is_replaced_and_cancelled() {
    for is_frozen in [false, true] {
        let mut cluster = Cluster::new("abba", 4);
        cluster.nodes[3].fetch_bytes_per_second = 10_000;
        let file_id = cluster.share_file(0);
        cluster.wait_until(|cluster| cluster.nodes[3].started_fetch_count == 1);
        cluster.nodes[3].partition = usize::from(is_frozen);
        println!("is_frozen={is_frozen} simulated time={:?}", cluster.wait_until_saved(0, file_id));
        cluster.advance_clock(if is_frozen { Duration::from_mins(10) } else { Duration::ZERO });
        cluster.wait_until(|cluster| cluster.nodes[3].disk.copies.is_empty());
    }
}

#[test]
fn power_loss_at_any_step_never_loses_a_saved_share() {
    let mut observed_states = Vec::new();
    for (step_count, victims) in (0..30).flat_map(|step_count| [0..1, 1..3, 0..3].map(|victims| (step_count, victims)))
    {
        let mut cluster = Cluster::new("abc", step_count.into());
        let file_id = cluster.begin_share(0, FILE_BYTES, 2);
        cluster.submit_command(0, cluster.build_finish_command(0, file_id));
        cluster.advance_clock(STEP * step_count);
        let was_saved = cluster.get_share_status(0, file_id).state == ShareState::Saved;
        victims.for_each(|index| cluster.start_node(index));
        let state = cluster.get_share_status(0, file_id).state;
        observed_states.push(state);
        if was_saved {
            assert_eq!((state, cluster.list_pinners(file_id).len()), (ShareState::Saved, 2), "step_count={step_count}");
        }
        match state {
            ShareState::Failed => {
                cluster.wait_until(|cluster| cluster.has_state_everywhere(file_id, FileState::Abandoned))
            }
            _ => cluster.wait_until_saved(0, file_id),
        };
    }
    assert!(
        [ShareState::Failed, ShareState::Pending, ShareState::Saved]
            .iter()
            .all(|state| observed_states.contains(state))
    );
}

#[test]
fn no_receipt_precedes_a_successful_write() {
    for disk_mode in [DiskMode::Stalled, DiskMode::Full] {
        let mut cluster = Cluster::new("aab", 5);
        cluster.nodes[2].disk_mode = disk_mode;
        let file_id = cluster.share_file(0);
        cluster.advance_clock(TIMEOUT);
        assert!(!has_sent_receipt(&cluster, 2));
        cluster.assert_pending(0, file_id, "1 of 2 other members");
        cluster.nodes[2].disk_mode = DiskMode::Healthy;
        cluster.wait_until_saved(0, file_id);
        assert!(has_sent_receipt(&cluster, 2));
    }
}

#[test]
fn full_disk_at_the_sharer_fails_commands_and_keeps_acknowledged_entries() {
    let mut cluster = Cluster::new("abc", 6);
    let (saved_id, _) = cluster.save_file(0);
    let sealing_id = cluster.begin_share(0, FILE_BYTES, 2);
    cluster.nodes[0].disk_mode = DiskMode::Full;
    for command in [Command::Retract(saved_id), cluster.build_finish_command(0, sealing_id)] {
        assert_eq!(cluster.run_command(0, command).unwrap_err().classify(), ErrorClass::NoSpace);
    }
    cluster.run_command(0, Command::CollectGarbage).unwrap();
    assert!(cluster.get_replica(0).get_write_error().is_some());
    cluster.nodes[0].disk_mode = DiskMode::Healthy;
    cluster.wait_until(|cluster| cluster.has_state_everywhere(sealing_id, FileState::Abandoned));
    cluster.reconfigure_nodes([0], |_| {});
    assert!(cluster.has_state_everywhere(saved_id, FileState::Live));
    assert_eq!(cluster.get_share_status(0, saved_id).state, ShareState::Saved);
    assert!(cluster.get_share_status(0, sealing_id).reason.unwrap().contains("no space"));
    assert!(cluster.nodes.iter().all(|node| !node.disk.copies.contains_key(&sealing_id)));
}

#[test]
fn sharers_own_devices_do_not_save_a_share() {
    let mut cluster = Cluster::new("a", 7);
    cluster.add_sibling(0, "b");
    cluster.add_sibling(0, "c");
    cluster.wait_until_converged();
    let file_id = cluster.share_file(0);
    cluster.advance_clock(TIMEOUT);
    assert_eq!(cluster.list_pinners(file_id).len(), 2);
    cluster.assert_pending(0, file_id, "0 of 2 other members (the group has too few members");
}

#[test]
fn later_joiners_save_a_share_only_after_reshare() {
    let mut cluster = Cluster::new("a", 8);
    let file_id = cluster.begin_share(0, FILE_BYTES, 3);
    cluster.finish_share(0, file_id);
    cluster.assert_pending(0, file_id, "too few devices");
    cluster.add_member("b");
    cluster.add_member("c");
    cluster.advance_clock(TIMEOUT);
    cluster.assert_pending(0, file_id, "has the file key");
    cluster.run_command(0, Command::Reshare(file_id)).unwrap();
    cluster.wait_until_saved(0, file_id);
}

#[test]
fn pending_reason_names_refusals_and_isolation() {
    let mut cluster = Cluster::new("abc", 9);
    cluster.reconfigure_nodes([1, 2], |node| node.settings.quota_bytes = Some(FILE_BYTES - 1));
    let file_id = cluster.share_file(0);
    cluster.advance_clock(Duration::from_secs(2));
    cluster.assert_pending(0, file_id, "2 without enough space");
    cluster.nodes[0].partition = 1;
    cluster.advance_clock(TIMEOUT);
    cluster.assert_pending(0, file_id, "no other device is reachable");
}

#[test]
fn old_receipt_of_a_lost_copy_does_not_save_a_share() {
    for victim in [0, 1] {
        let mut cluster = Cluster::new("abc", 10);
        cluster.stop_node(2);
        let file_id = cluster.share_file(0);
        cluster.advance_clock(TIMEOUT);
        assert_eq!(cluster.list_pinners(file_id), [0, 1]);
        cluster.nodes[victim].disk.copies.clear();
        cluster.start_node(2);
        cluster.wait_until_saved(0, file_id);
    }
}

#[test]
fn resumed_fetch_is_verified_before_its_receipt() {
    let mut cluster = Cluster::new("aba", 12);
    cluster.nodes[2].fetch_bytes_per_second = FILE_BYTES / 5;
    let file_id = cluster.share_file(0);
    cluster.advance_clock(Duration::from_secs(2));
    cluster.nodes[2].disk.copies.get_mut(&file_id).unwrap().is_corrupt = true;
    cluster.start_node(2);
    cluster.nodes[1].fetch_bytes_per_second = 0;
    cluster.wait_until_saved(0, file_id);
}

#[test]
fn failed_seal_keeps_its_reason_and_frees_the_replica() {
    let mut cluster = Cluster::new("abc", 11);
    let file_id = cluster.begin_share(0, FILE_BYTES, 2);
    let finish_command = cluster.build_finish_command(0, file_id);
    cluster.wait_until(|cluster| cluster.count_started_fetches() == 1);
    cluster.run_command(0, Command::FailShare { file_id, reason: "source changed".into() }).unwrap();
    assert_eq!(cluster.run_command(0, finish_command).unwrap_err().classify(), ErrorClass::UnknownFile);
    cluster.reconfigure_nodes([0], |_| {});
    let status = cluster.get_share_status(0, file_id);
    assert_eq!((status.state, status.reason.as_deref()), (ShareState::Failed, Some("source changed")));
    assert!(cluster.nodes[1..].iter().all(|node| node.disk.copies.is_empty()));
}

#[test]
fn replica_goes_to_another_member_before_another_site() {
    let mut cluster = Cluster::new("aaa", 13);
    let sibling = cluster.add_sibling(1, "b");
    cluster.reconfigure_nodes([sibling], |node| node.info.is_storage = true);
    for _ in 0..4 {
        assert_ne!(cluster.save_file(1).1, sibling);
    }
}

#[test]
fn deleted_or_corrupt_large_copy_does_not_save_a_share() {
    for (victim, is_deleted) in [(0, true), (1, true), (0, false), (1, false)] {
        let mut cluster = Cluster::new("abc", 14);
        cluster.nodes.iter_mut().for_each(|node| node.fetch_bytes_per_second = LARGE_FILE_BYTES);
        cluster.stop_node(2);
        let file_id = cluster.begin_share(0, LARGE_FILE_BYTES, 2);
        cluster.finish_share(0, file_id);
        cluster.advance_clock(TIMEOUT);
        assert_eq!(cluster.list_pinners(file_id), [0, 1]);
        if is_deleted {
            cluster.nodes[victim].disk.copies.clear();
        } else {
            cluster.nodes[victim].disk.copies.get_mut(&file_id).unwrap().is_corrupt = true;
            cluster.advance_clock(Duration::from_mins(5));
        }
        cluster.start_node(2);
        cluster.wait_until_saved(0, file_id);
    }
}

#[test]
fn long_replica_transfer_causes_one_read_of_each_copy() {
    let mut cluster = Cluster::new("abc", 15);
    let file_id = cluster.begin_share(0, LARGE_FILE_BYTES, 2);
    cluster.finish_share(0, file_id);
    cluster.advance_clock(Duration::from_secs(590));
    cluster.assert_pending(0, file_id, "a replica has received");
    cluster.wait_until_saved(0, file_id);
    assert!(cluster.nodes.iter().all(|node| node.successful_verification_count == node.disk.copies.len()));
}

#[test]
fn pieces_of_a_cancelled_fetch_are_verified_before_a_receipt() {
    let mut cluster = Cluster::new("aab", 16);
    let (file_id, replica) = cluster.save_file(0);
    let lease = cluster.reserve_space(1, file_id, FILE_BYTES, SpacePurpose::Fetch).unwrap();
    let copy =
        StoredCopy { size_bytes: FILE_BYTES, completed_bytes: FILE_BYTES / 2, is_committed: false, is_corrupt: true };
    cluster.nodes[1].disk.copies.insert(file_id, copy);
    cluster.get_process(1).replica.release_lease(lease);
    cluster.run_command(replica, Command::Unseed(file_id)).unwrap();
    cluster.wait_until(|cluster| !cluster.list_pinners(file_id).contains(&replica));
    assert_eq!(cluster.list_pinners(file_id), [0, 1]);
}

#[test]
fn saved_share_accounts_for_each_pin_once() {
    let mut cluster = Cluster::new("aaaabbbbcccc", 17);
    for _ in 0..4 {
        let file_id = cluster.begin_share(0, FILE_BYTES, 3);
        cluster.finish_share(0, file_id);
        cluster.wait_until_saved(0, file_id);
        for _ in 0..10 {
            let sharer = cluster.get_replica(0);
            assert_eq!(sharer.log().list_pinners(file_id).len() + sharer.list_unannounced_pinners(file_id).len(), 3);
            cluster.run_step();
        }
    }
}

#[test]
fn first_probe_batch_saves_a_share_when_only_two_other_devices_run() {
    let mut cluster = Cluster::new("aaabbbbbbbcccccc", 18);
    (3..cluster.nodes.len()).for_each(|index| cluster.stop_node(index));
    cluster.advance_clock(TIMEOUT);
    for _ in 0..4 {
        let file_id = cluster.share_file(0);
        assert!(cluster.wait_until_saved(0, file_id) < Duration::from_secs(1));
    }
}

#[test]
fn replica_keeps_its_pieces_when_the_requester_restarts() {
    for is_handover in [false, true] {
        let mut cluster = Cluster::new("abcd", 1);
        let file_id = if is_handover { cluster.save_file(0).0 } else { cluster.begin_share(0, FILE_BYTES, 2) };
        cluster.nodes.iter_mut().for_each(|node| node.fetch_bytes_per_second = FILE_BYTES / 20);
        if is_handover {
            cluster.run_command(0, Command::Unseed(file_id)).unwrap();
        } else {
            cluster.finish_share(0, file_id);
        }
        cluster.advance_clock(Duration::from_secs(15));
        let initial_pinners = cluster.list_pinners(file_id);
        cluster.start_node(0);
        let elapsed_time = cluster.wait_until(|cluster| cluster.list_pinners(file_id) != initial_pinners);
        assert!(elapsed_time < Duration::from_secs(10), "is_handover={is_handover}, elapsed_time={elapsed_time:?}");
    }
}

#[test]
fn replica_deletes_its_pieces_when_the_restarted_requester_chooses_another_device() {
    let mut cluster = Cluster::new("aaa", 1);
    cluster.stop_node(2);
    cluster.nodes[1].fetch_bytes_per_second = FILE_BYTES / 100;
    let file_id = cluster.share_file(0);
    cluster.wait_until(|cluster| cluster.nodes[1].disk.copies.contains_key(&file_id));
    cluster.start_node(2);
    cluster.set_lan_limit(1, Some(FILE_BYTES / 100));
    cluster.wait_until_converged();
    cluster.start_node(0);
    cluster.wait_until_saved(0, file_id);
    cluster.advance_clock(TIMEOUT);
    assert!(!cluster.nodes[1].disk.copies.contains_key(&file_id));
}

/// Also returns the copies that were taken from the sharer, which is node 0.
fn lose_source_of_pending_share() -> (Cluster, FileId, BTreeMap<FileId, StoredCopy>) {
    let mut cluster = Cluster::new("abc", 19);
    cluster.nodes.iter_mut().for_each(|node| node.fetch_bytes_per_second = FILE_BYTES / 10);
    let file_id = cluster.share_file(0);
    cluster.advance_clock(Duration::from_secs(3));
    let lost_copies = std::mem::take(&mut cluster.nodes[0].disk.copies);
    cluster.send_event(0, Event::CopyDamaged(file_id));
    cluster.advance_clock(TIMEOUT + Duration::from_secs(5));
    (cluster, file_id, lost_copies)
}

#[test]
fn pending_share_fails_when_its_only_source_is_lost_and_resumes_if_that_returns() {
    let (mut cluster, file_id, lost_copies) = lose_source_of_pending_share();
    for _ in 0..2 {
        let status = cluster.get_share_status(0, file_id);
        assert!(status.state == ShareState::Failed && status.reason.as_ref().unwrap().contains("lost"), "{status:?}");
        assert!(cluster.nodes.iter().all(|node| node.disk.copies.is_empty()));
        assert_eq!(cluster.get_replica(0).get_storage_status().pinned_bytes, 0);
        cluster.reconfigure_nodes([0], |_| {});
    }
    cluster.reconfigure_nodes([0], |node| node.disk.copies = lost_copies.clone());
    cluster.wait_until_saved(0, file_id);
}

#[test]
fn failed_share_resumes_when_a_complete_copy_appears_on_another_device() {
    let (mut cluster, file_id, lost_copies) = lose_source_of_pending_share();
    cluster.run_command(0, Command::CollectGarbage).unwrap();
    assert_eq!(cluster.get_share_status(0, file_id).state, ShareState::Failed);
    cluster.reconfigure_nodes([1], |node| node.disk.copies = lost_copies.clone());
    cluster.advance_clock(Duration::from_secs(5));
    cluster.run_command(1, Command::Seed(file_id)).unwrap();
    cluster.wait_until_saved(0, file_id);
}

#[test]
fn damage_that_is_reported_during_sealing_withdraws_the_copy() {
    let mut cluster = Cluster::new("abc", 20);
    cluster.nodes.iter_mut().for_each(|node| node.fetch_bytes_per_second = 0);
    let file_id = cluster.begin_share(0, FILE_BYTES, 2);
    let _lease = cluster.reserve_space(0, file_id, FILE_BYTES, SpacePurpose::Share);
    cluster.nodes[0].disk.copies.get_mut(&file_id).unwrap().is_corrupt = true;
    cluster.send_event(0, Event::CopyDamaged(file_id));
    cluster.run_step();
    cluster.finish_share(0, file_id);
    cluster.wait_until_converged();
    assert_eq!(cluster.get_replica(1).log().list_pinners(file_id), []);
    cluster.advance_clock(TIMEOUT + Duration::from_secs(5));
    assert_eq!(cluster.get_share_status(0, file_id).state, ShareState::Failed);
}
