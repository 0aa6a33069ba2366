//! The selection of the latest version while a newer one is lost or erased.

use std::time::Duration;

use reelswarm_crypto::FileId;
use reelswarm_log::{EntryKind, FileState};
use reelswarm_proto::replica::{Command, CommandOutput, Event, ShareState};

use crate::cluster::{Cluster, FILE_BYTES, TIMEOUT, describe_file};
use crate::node::StoredCopy;

fn share_version(cluster: &mut Cluster, index: usize, replaced_id: FileId) -> FileId {
    let command = Command::BeginShare {
        description: describe_file(FILE_BYTES, 2),
        replaced_id: Some(replaced_id),
        audience: None,
        recipients: Vec::new(),
    };
    let output = cluster.run_command(index, command);
    let Ok(CommandOutput::ShareBegun { file_id, .. }) = output else { panic!("unexpected output {output:?}") };
    let copy =
        StoredCopy { size_bytes: FILE_BYTES, completed_bytes: FILE_BYTES, is_committed: true, is_corrupt: false };
    cluster.nodes[index].disk.copies.insert(file_id, copy);
    cluster.finish_share(index, file_id);
    file_id
}

#[test]
fn version_whose_only_copy_is_lost_leaves_the_stack_until_the_copy_returns() {
    let mut cluster = Cluster::new("abc", 1);
    let (first_id, _) = cluster.save_file(0);
    cluster.nodes.iter_mut().for_each(|node| node.fetch_bytes_per_second = FILE_BYTES / 10);
    let second_id = share_version(&mut cluster, 0, first_id);
    cluster.advance_clock(Duration::from_secs(3));
    let lost_copy = cluster.nodes[0].disk.copies.remove(&second_id).unwrap();
    cluster.send_event(0, Event::CopyDamaged(second_id));
    cluster.advance_clock(TIMEOUT + Duration::from_secs(5));
    for file_id in [first_id, second_id] {
        assert_eq!(cluster.get_replica(1).select_latest_version(file_id), Ok(first_id));
    }

    cluster.stop_node(0);
    cluster.nodes[0].disk.copies.insert(second_id, lost_copy);
    cluster.start_node(0);
    cluster.wait_until_saved(0, second_id);
    assert_eq!(cluster.get_replica(1).select_latest_version(first_id), Ok(second_id));
    assert_eq!(cluster.count_entries(1, EntryKind::Loss), 2);
}

#[test]
fn successor_of_the_latest_version_also_replaces_a_lost_one_whose_copy_returns() {
    let mut cluster = Cluster::new("abc", 1);
    let (first_id, _) = cluster.save_file(0);
    cluster.nodes.iter_mut().for_each(|node| node.fetch_bytes_per_second = FILE_BYTES / 10);
    let lost_id = share_version(&mut cluster, 0, first_id);
    cluster.advance_clock(Duration::from_secs(3));
    let lost_copy = cluster.nodes[0].disk.copies.remove(&lost_id).unwrap();
    cluster.send_event(0, Event::CopyDamaged(lost_id));
    cluster.advance_clock(TIMEOUT + Duration::from_secs(5));
    assert_eq!(cluster.get_replica(0).select_latest_version(first_id), Ok(first_id));
    let third_id = share_version(&mut cluster, 0, first_id);
    cluster.wait_until_saved(0, third_id);

    cluster.stop_node(0);
    cluster.nodes[0].disk.copies.insert(lost_id, lost_copy);
    cluster.start_node(0);
    cluster.wait_until_saved(0, lost_id);
    assert_eq!(cluster.get_replica(1).select_latest_version(first_id), Ok(third_id));
}

/// Node 0 shares a second version, and loses the `Rekey` of its key before any other node has it. Returns both versions
/// and the encodings of the lost entries.
fn share_version_without_rekey(cluster: &mut Cluster) -> ([FileId; 2], Vec<Vec<u8>>) {
    let (first_id, _) = cluster.save_file(0);
    // It has joined first, so every earlier epoch of the others is wrapped for it.
    cluster.stop_node(1);
    cluster.nodes[0].partition = 1;
    cluster.remove_device(1);
    cluster.wait_until(|cluster| cluster.nodes[0].disk.entries.values().any(|entry| entry.kind() == EntryKind::Rekey));
    cluster.advance_clock(Duration::from_secs(1));
    let second_id = share_version(cluster, 0, first_id);
    cluster.advance_clock(Duration::from_secs(1));
    cluster.stop_node(0);
    let rekeys =
        Vec::from_iter(cluster.nodes[0].disk.entries.extract_if(.., |_, entry| entry.kind() == EntryKind::Rekey));
    cluster.nodes[0].partition = 0;
    cluster.start_node(0);
    cluster.wait_until_converged();
    assert!(cluster.get_replica(0).log().has_unresolved_epochs(second_id));
    ([first_id, second_id], rekeys.iter().map(|(_, entry)| entry.as_bytes().to_vec()).collect())
}

#[test]
fn rescued_pin_of_a_share_whose_rekey_is_lost_is_repaired_and_the_share_fails() {
    let mut cluster = Cluster::new("abcd", 3);
    let ([_, file_id], rekeys) = share_version_without_rekey(&mut cluster);
    cluster.seed_file(2, file_id);
    cluster.stop_node(0);
    // Node 3 is no candidate until the request of the sharer has expired.
    cluster.advance_clock(Duration::from_mins(20));
    assert_eq!(cluster.list_pinners(file_id), [2, 3]);

    cluster.start_node(0);
    cluster.advance_clock(2 * TIMEOUT);
    let status = cluster.get_share_status(0, file_id);
    assert!(status.state == ShareState::Failed && status.reason.as_ref().unwrap().contains("its key"), "{status:?}");

    cluster.send_event(2, Event::EntriesReceived(rekeys));
    cluster.advance_clock(TIMEOUT);
    cluster.wait_until_saved(0, file_id);
}

#[test]
fn share_whose_rekey_is_lost_fails_until_the_rekey_returns() {
    let mut cluster = Cluster::new("abcd", 3);
    let ([first_id, second_id], rekeys) = share_version_without_rekey(&mut cluster);
    cluster.advance_clock(2 * TIMEOUT);
    let status = cluster.get_share_status(0, second_id);
    assert!(status.state == ShareState::Failed && status.reason.as_ref().unwrap().contains("its key"), "{status:?}");
    assert_eq!(cluster.get_replica(2).select_latest_version(first_id), Ok(first_id));

    cluster.send_event(2, Event::EntriesReceived(rekeys));
    cluster.advance_clock(TIMEOUT);
    cluster.wait_until_saved(0, second_id);
}

#[test]
fn erased_version_is_awaited_until_its_stopped_holder_returns() {
    const OBSERVER: usize = 4;
    let mut cluster = Cluster::new("aaaaa", 2);
    let laptop = cluster.add_sibling(1, "a");
    cluster.wait_until_converged();
    let [(first_id, _), (other_id, _)] = [1, 2].map(|index| cluster.save_file(index));
    // Neither of the two gets a pin.
    [0, OBSERVER].into_iter().for_each(|index| _ = cluster.run_command(index, Command::SetDraining(true)).unwrap());
    let second_id = share_version(&mut cluster, laptop, first_id);
    cluster.wait_until_saved(laptop, second_id);
    cluster.wait_until_converged();
    cluster.advance_clock(Duration::from_secs(1));
    (0..OBSERVER).for_each(|index| cluster.stop_node(index));
    cluster.run_command(laptop, Command::Retract(second_id)).unwrap();
    cluster.advance_clock(Duration::from_secs(3));
    [laptop, OBSERVER].into_iter().for_each(|index| cluster.stop_node(index));
    cluster.start_node(0);
    cluster.remove_device(laptop);
    cluster.start_node(OBSERVER);
    cluster.wait_until(|cluster| cluster.get_replica(0).log().get_file_state(second_id) == FileState::Retracted);
    cluster.advance_clock(Duration::from_secs(1));
    // The restart discards the compacted share.
    cluster.start_node(0);

    for _ in 0..2 {
        cluster.advance_clock(Duration::from_secs(100));
        let replica = cluster.get_replica(OBSERVER);
        assert_eq!(
            (replica.get_republication_wait(first_id), replica.select_latest_version(first_id)),
            (None, Ok(first_id))
        );
        assert!(!replica.list_awaited_pins(first_id).is_empty());
        assert!(replica.list_awaited_pins(other_id).is_empty());
        cluster.start_node(OBSERVER);
    }
    (1..OBSERVER).for_each(|index| cluster.start_node(index));
    cluster.wait_until(|cluster| {
        let replica = cluster.get_replica(OBSERVER);
        replica.get_republication_wait(first_id).is_none() && replica.list_awaited_pins(first_id).is_empty()
    });
    assert!(cluster.get_replica(OBSERVER).select_latest_version(first_id).is_err());
}
