//! A device's own entries: write order, old and cloned disks (I4), coalescing (I5) and removals (I6).

use std::time::Duration;

use reelswarm_log::{EntryKind, FileState, Finalize, Holding, Payload, sign_entry};
use reelswarm_proto::replica::{Command, ErrorClass, Event};
use reelswarm_proto::sync::SyncState;

use crate::cluster::{Cluster, FILE_BYTES, TIMEOUT, describe_file};
use crate::node::{Disk, DiskMode, Node};

#[test]
fn own_entry_is_neither_visible_nor_acknowledged_before_it_is_durable() {
    let mut cluster = Cluster::new("abc", 1);
    cluster.nodes[0].disk_mode = DiskMode::Stalled;
    let command_id = cluster.submit_command(
        0,
        Command::BeginShare {
            description: describe_file(1, 2),
            replaced_id: None,
            audience: None,
            recipients: Vec::new(),
        },
    );
    cluster.advance_clock(TIMEOUT);
    assert_eq!([0, 1].map(|index| cluster.count_entries(index, EntryKind::Offer)), [0, 0]);
    assert!(!cluster.get_process(0).results.contains_key(&command_id));
    cluster.nodes[0].disk_mode = DiskMode::Healthy;
    cluster.wait_until(|cluster| cluster.count_entries(1, EntryKind::Offer) == 1);
}

#[test]
fn backup_from_the_middle_of_a_seal_does_not_withdraw_the_saved_share() {
    let mut cluster = Cluster::new("abcd", 2);
    let file_id = cluster.begin_share(0, FILE_BYTES, 2);
    let mut backup = cluster.nodes[0].disk.clone();
    backup.copies.clear();
    cluster.nodes[3].partition = 1;
    cluster.finish_share(0, file_id);
    cluster.wait_until_saved(0, file_id);
    (cluster.nodes[0].disk, cluster.nodes[0].partition) = (backup, 1);
    cluster.start_node(0);
    cluster.wait_until(|cluster| cluster.get_replica(3).log().get_file_state(file_id) == FileState::Abandoned);
    cluster.nodes.iter_mut().for_each(|node| node.partition = 0);
    cluster.wait_until(|cluster| cluster.has_state_everywhere(file_id, FileState::Live));
    cluster.wait_until_saved(0, file_id);
}

#[test]
fn restored_disk_publishes_nothing_until_it_has_reconciled() {
    let mut cluster = Cluster::new("aab", 3);
    let [old_id, new_id] = [(); 2].map(|()| cluster.save_file(0).0);
    cluster.seed_file(1, old_id);
    let backup = cluster.nodes[1].disk.clone();
    cluster.seed_file(1, new_id);
    cluster.wait_until_converged();
    (cluster.nodes[1].disk, cluster.nodes[1].partition) = (backup, 1);
    cluster.start_node(1);
    cluster.run_command(1, Command::Unseed(old_id)).unwrap();
    cluster.advance_clock(TIMEOUT);
    assert!(cluster.is_listed_seeder(1, 1, old_id));
    cluster.nodes[1].partition = 0;
    cluster.wait_until(|cluster| !cluster.is_listed_seeder(0, 1, old_id) && !cluster.is_listed_seeder(0, 1, new_id));
    assert!(!cluster.get_replica(1).is_clone_detected());
}

#[test]
fn running_clone_is_reported_until_it_stops() {
    let mut cluster = Cluster::new("aabb", 4);
    let (file_id, _) = cluster.save_file(0);
    let original = &cluster.nodes[1];
    let clone = cluster.add_node(Node::new(original.identity.clone(), original.info.clone(), original.disk.clone()));
    cluster.seed_file(1, file_id);
    let is_reported =
        |cluster: &Cluster| [1, clone].iter().all(|&index| cluster.get_replica(index).is_clone_detected());
    cluster.wait_until(is_reported);
    cluster.save_file(clone);
    cluster.advance_clock(Duration::from_mins(3));
    cluster.wait_until_converged();
    assert!(is_reported(&cluster));
    cluster.stop_node(clone);
    cluster.advance_clock(Duration::from_mins(3));
    assert!(!cluster.get_replica(1).is_clone_detected());
    assert!(cluster.is_listed_seeder(0, 1, file_id));
}

#[test]
fn unseed_is_published_while_a_clone_is_reported() {
    for is_clone_stopped in [true, false] {
        let mut cluster = Cluster::new("aabb", 4);
        let [file_id, later_id] = [(); 2].map(|()| cluster.save_file(0).0);
        cluster.seed_file(1, file_id);
        cluster.wait_until_converged();
        let original = &cluster.nodes[1];
        let clone =
            cluster.add_node(Node::new(original.identity.clone(), original.info.clone(), original.disk.clone()));
        cluster.seed_file(1, later_id);
        cluster.wait_until(|cluster| [1, clone].iter().all(|&index| cluster.get_replica(index).is_clone_detected()));
        cluster.advance_clock(Duration::from_secs(3));
        if is_clone_stopped {
            cluster.stop_node(clone);
        }
        assert!(cluster.is_listed_seeder(0, 1, file_id));
        cluster.run_command(1, Command::Unseed(file_id)).unwrap();
        cluster.advance_clock(Duration::from_secs(3));
        assert!(cluster.get_replica(1).is_clone_detected());
        assert!(!cluster.is_listed_seeder(0, 1, file_id), "is_clone_stopped={is_clone_stopped}");
    }
}

#[test]
fn bursts_of_seed_and_unseed_coalesce_and_the_last_command_wins() {
    let mut cluster = Cluster::new("aab", 5);
    let (file_id, _) = cluster.save_file(0);
    cluster.seed_file(1, file_id);
    for _ in 0..50 {
        cluster.run_command(1, Command::Seed(file_id)).unwrap();
        cluster.run_command(1, Command::Unseed(file_id)).unwrap();
    }
    cluster.wait_until_converged();
    let (log, device_id) = (cluster.get_replica(0).log(), cluster.get_device_id(1));
    assert_eq!(log.get_holding(device_id, file_id), Holding::default());
    let entry = log.iter_entries().find(|entry| entry.author() == device_id && entry.kind() == EntryKind::Holdings);
    let Some(Payload::Holdings(holdings)) = entry.unwrap().decode_payload() else { unreachable!() };
    assert!(holdings.version < 30, "100 commands produced {} versions", holdings.version);
}

#[test]
fn removal_disconnects_the_device_and_is_followed_by_one_rekey() {
    for does_admin_crash in [false, true] {
        let mut cluster = Cluster::new("aaaabbbbcccc", 6);
        cluster.remove_device(1);
        if does_admin_crash {
            cluster.nodes[0].disk_mode = DiskMode::Stalled;
        }
        cluster.advance_clock(Duration::from_secs(1));
        let removed_id = cluster.get_device_id(1);
        assert!(cluster.nodes[2..].iter().all(|node| node.disconnected_peers.contains(&removed_id)));
        assert_eq!(cluster.count_entries(2, EntryKind::Rekey), usize::from(!does_admin_crash));
        cluster.stop_node(0);
        cluster.advance_clock(TIMEOUT);
        assert_eq!(cluster.count_entries(2, EntryKind::Rekey), 1);
    }
}

#[test]
fn sharing_device_reissues_the_retraction_of_its_sibling() {
    let mut cluster = Cluster::new("abc", 8);
    cluster.reconfigure_nodes([0], |node| node.settings.grace_period = Duration::from_mins(1));
    let (file_id, replica) = cluster.save_file(0);
    let sibling = cluster.add_sibling(0, "a");
    cluster.wait_until_converged();
    cluster.stop_node(0);
    assert_eq!(cluster.run_command(1, Command::Retract(file_id)).unwrap_err().classify(), ErrorClass::NotPermitted);
    cluster.run_command(sibling, Command::Retract(file_id)).unwrap();
    cluster.wait_until(|cluster| cluster.has_state_everywhere(file_id, FileState::Retracted));
    assert!(!cluster.get_replica(replica).log().is_permanently_retracted(file_id));
    cluster.start_node(0);
    cluster.advance_clock(Duration::from_secs(55));
    assert!(!cluster.get_replica(replica).log().is_permanently_retracted(file_id));
    cluster.wait_until(|cluster| cluster.get_replica(replica).log().is_permanently_retracted(file_id));
    assert!(
        cluster
            .get_replica(replica)
            .recover_file_key(&cluster.get_replica(replica).list_recovery_entries(file_id).unwrap())
            .is_some()
    );
}

#[test]
fn founder_that_forgot_every_peer_keeps_its_copy_and_reconciles_when_one_appears() {
    let mut cluster = Cluster::new("a", 9);
    let backup = cluster.nodes[0].disk.clone();
    let peers = ["b", "c"].map(|site| cluster.add_member(site));
    cluster.wait_until_converged();
    let (file_id, _) = cluster.save_file(0);
    cluster.nodes[0].disk = Disk { copies: cluster.nodes[0].disk.copies.clone(), ..backup };
    cluster.start_node(0);
    cluster.advance_clock(Duration::from_secs(1));
    cluster.run_command(0, Command::CollectGarbage).unwrap();
    assert!(cluster.nodes[0].disk.has_intact_copy(file_id));

    let chain = cluster.get_replica(peers[0]).log().list_admission_chain(cluster.get_device_id(peers[0]));
    cluster.send_event(0, Event::EntriesReceived(chain.iter().map(|entry| entry.as_bytes().to_vec()).collect()));
    cluster.run_step();
    assert_eq!(cluster.get_replica(0).get_sync_state(), SyncState::Syncing);
    assert!(!cluster.get_replica(0).has_reconciled());
    cluster.wait_until_converged();
    assert!(cluster.list_pinners(file_id).contains(&0));
}

#[test]
fn removal_by_the_root_key_is_propagated_only_once_another_disk_has_it() {
    let mut cluster = Cluster::new("aab", 21);
    let admin = cluster.add_admin("a");
    cluster.wait_until_converged();
    cluster.stop_node(admin);
    cluster.nodes[1..].iter_mut().for_each(|node| node.disk_mode = crate::node::DiskMode::Full);
    let targets = vec![reelswarm_log::RemovalTarget::Device(cluster.get_device_id(admin))];
    let root_key = Some(cluster.root_key.clone().into());
    cluster.run_command(0, Command::Remove { targets, expired_retractions: [].into(), root_key }).unwrap();
    cluster.advance_clock(Duration::from_secs(10));
    assert!(!cluster.get_replica(2).log().is_current(cluster.get_device_id(admin)));
    assert!(!cluster.get_replica(0).synchronizer().is_propagated());
    cluster.nodes[1].disk_mode = crate::node::DiskMode::Healthy;
    cluster.wait_until(|cluster| cluster.get_replica(0).synchronizer().is_propagated());
}

#[test]
fn pin_survives_a_lost_database_and_a_first_reconciliation_with_a_stale_peer() {
    let mut cluster = Cluster::new("aaab", 10);
    cluster.nodes[1].partition = 1;
    let backup = cluster.nodes[3].disk.clone();
    let (file_id, replica) = cluster.save_file(0);
    assert_eq!(replica, 3);
    cluster.nodes[3].disk = Disk { copies: cluster.nodes[3].disk.copies.clone(), ..backup };
    cluster.nodes[3].partition = 1;
    cluster.start_node(3);
    cluster.wait_until(|cluster| cluster.get_replica(3).has_reconciled());
    cluster.stop_node(0);
    cluster.nodes.iter_mut().for_each(|node| node.partition = 0);
    cluster.wait_until_converged();
    cluster.wait_until(|cluster| cluster.list_pinners(file_id).contains(&3));
}

#[test]
fn retracted_copy_stays_recoverable_after_a_read_error() {
    let mut cluster = Cluster::new("abc", 11);
    let (file_id, _) = cluster.save_file(0);
    cluster.run_command(0, Command::Retract(file_id)).unwrap();
    cluster.send_event(0, Event::CopyDamaged(file_id));
    cluster.run_step();
    assert!(
        cluster
            .get_replica(0)
            .recover_file_key(&cluster.get_replica(0).list_recovery_entries(file_id).unwrap())
            .is_some()
    );
}

#[test]
fn retracted_copy_keeps_the_grants_of_many_reshares() {
    let mut cluster = Cluster::new("abc", 11);
    let (file_id, _) = cluster.save_file(0);
    (0..40).for_each(|_| _ = cluster.run_command(0, Command::Reshare(file_id)).unwrap());
    assert_eq!(cluster.count_entries(0, EntryKind::Grant), 40);
    cluster.run_command(0, Command::Retract(file_id)).unwrap();
    let entries = cluster.get_replica(0).list_recovery_entries(file_id).unwrap();
    assert_eq!(entries.iter().filter(|entry| entry.kind() == EntryKind::Grant).count(), 40);
}

#[test]
fn finalized_device_without_a_removal_confirms_no_copy() {
    let mut cluster = Cluster::new("abc", 1);
    let finalize = Finalize { device_ids: vec![cluster.get_device_id(2)], entry_ids: Vec::new() };
    let entry = sign_entry(&cluster.root_key, cluster.group_id, &Payload::Finalize(finalize)).unwrap();
    cluster.send_event(0, Event::EntriesReceived(vec![entry.as_bytes().to_vec()]));
    cluster.wait_until(|cluster| cluster.get_replica(2).is_removed());
    let file_id = cluster.share_file(0);
    cluster.advance_clock(Duration::from_secs(5));
    cluster.assert_pending(0, file_id, "member");
    assert_eq!(cluster.list_pinners(file_id), [0, 1]);
}

#[test]
fn restarted_minority_notifies_waiting_requests_of_its_isolation() {
    let mut cluster = Cluster::new("aaaaaaa", 20);
    (0..7).for_each(|index| cluster.stop_node(index));
    (0..3).for_each(|index| cluster.start_node(index));
    cluster.advance_clock(Duration::from_secs(10));
    assert_eq!(cluster.get_process(0).notified_request_state, SyncState::Syncing);
    cluster.advance_clock(Duration::from_secs(25));
    assert_eq!(cluster.get_replica(0).get_sync_state(), SyncState::Ready);
    assert_eq!(cluster.get_process(0).notified_request_state, SyncState::Isolated);
}

#[test]
fn grace_period_is_published_only_when_it_changes() {
    let mut cluster = Cluster::new("aa", 21);
    let (device_id, default_period) = (cluster.get_device_id(1), cluster.nodes[1].settings.grace_period);
    for (grace_period, entry_count) in [(default_period, 0), (TIMEOUT, 1), (TIMEOUT, 1), (default_period, 2)] {
        cluster.reconfigure_nodes([1], |node| node.settings.grace_period = grace_period);
        cluster.advance_clock(Duration::from_secs(5));
        assert_eq!(cluster.get_replica(0).log().get_grace_period(device_id), grace_period);
        assert_eq!(cluster.count_entries(0, EntryKind::GracePeriod), entry_count);
    }
}
