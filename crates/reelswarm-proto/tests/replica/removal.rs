//! I13: the copies of files whose entries a removal does not name.

use std::time::Duration;

use reelswarm_log::{EntryKind, FileState, RemovalTarget};
use reelswarm_proto::replica::Command;

use crate::cluster::Cluster;

const GRACE_PERIOD: Duration = Duration::from_mins(2);

fn reject_device(cluster: &mut Cluster, index: usize) {
    let target = RemovalTarget::Device(cluster.get_device_id(index));
    let effects = cluster.get_replica(0).log().list_target_effects(target);
    let command = Command::Reject { target, effects, kept_targets: Vec::new(), undone: Vec::new(), root_key: None };
    cluster.run_command(0, command).unwrap();
}

#[test]
fn share_that_a_removal_missed_is_repaired_and_keeps_its_pins_after_a_rejection() {
    let mut cluster = Cluster::new("abcd", 7);
    cluster.nodes[0].partition = 1;
    let (file_id, replica) = cluster.save_file(1);
    cluster.stop_node(1);
    cluster.remove_device(1);
    cluster.nodes[0].partition = 0;
    cluster.wait_until_converged();
    assert!(cluster.has_state_everywhere(file_id, FileState::Live));
    cluster.wait_until(|cluster| cluster.list_pinners(file_id).len() == 2);

    reject_device(&mut cluster, 1);
    cluster.wait_until(|cluster| cluster.has_state_everywhere(file_id, FileState::Voided));
    cluster.run_command(replica, Command::CollectGarbage).unwrap();
    assert_eq!(cluster.list_pinners(file_id).len(), 2);
    cluster.run_command(0, Command::RestoreShare { file_id, root_key: None }).unwrap();
    cluster.wait_until(|cluster| cluster.has_state_everywhere(file_id, FileState::Live));
}

#[test]
fn retraction_after_the_removal_frees_no_pin_and_is_undone_by_a_rejection() {
    let mut cluster = Cluster::new("abcd", 8);
    cluster.reconfigure_nodes(0..4, |node| node.settings.grace_period = GRACE_PERIOD);
    let [earlier_id, later_id] = [(); 2].map(|()| cluster.save_file(1).0);
    cluster.run_command(1, Command::Retract(earlier_id)).unwrap();
    cluster.wait_until_converged();
    cluster.nodes[0].partition = 1;
    cluster.remove_device(1);
    cluster.run_command(1, Command::Retract(later_id)).unwrap();
    cluster.wait_until(|cluster| cluster.get_replica(2).log().is_permanently_retracted(later_id));
    cluster.stop_node(1);
    cluster.nodes[0].partition = 0;
    cluster.advance_clock(2 * GRACE_PERIOD);
    assert!(cluster.has_state_everywhere(later_id, FileState::Withdrawn));
    assert_eq!([earlier_id, later_id].map(|file_id| cluster.list_pinners(file_id).len()), [0, 2]);
    assert_eq!(cluster.count_entries(0, EntryKind::Preserve), 1);

    reject_device(&mut cluster, 1);
    cluster.wait_until(|cluster| cluster.has_state_everywhere(later_id, FileState::Live));
    assert!(cluster.has_state_everywhere(earlier_id, FileState::Retracted));
    assert!(cluster.get_replica(2).unwrap_file_key(later_id).is_ok());
}

/// Makes node 0 remove `admin` with the root key, and reject it.
fn expel_admin(cluster: &mut Cluster, admin: usize) {
    let (target, root_key) = (RemovalTarget::Device(cluster.get_device_id(admin)), cluster.root_key.clone().into());
    cluster.run_command(0, Command::Remove { targets: vec![target], root_key: Some(root_key) }).unwrap();
    reject_device(cluster, admin);
}

#[test]
fn late_removal_by_a_rejected_admin_keeps_links_and_pins_and_the_keys_follow_the_reinstatement() {
    let mut cluster = Cluster::new("abcd", 9);
    let stolen_admin = cluster.add_admin("a");
    cluster.wait_until_converged();
    let (earlier_id, _) = cluster.save_file(1);
    [stolen_admin, 3].into_iter().for_each(|index| cluster.nodes[index].partition = 1);
    expel_admin(&mut cluster, stolen_admin);
    let victim_id = cluster.get_device_id(1);
    let command = Command::Remove { targets: vec![RemovalTarget::Device(victim_id)], root_key: None };
    cluster.run_command(stolen_admin, command).unwrap();
    // Node 3 regards the removal as valid while it shares.
    cluster.wait_until(|cluster| cluster.get_replica(3).log().is_removed(victim_id));
    let relay_file_id = cluster.share_file(3);
    cluster.stop_node(stolen_admin);
    cluster.nodes[3].partition = 0;
    cluster.wait_until_converged();
    let (file_id, _) = cluster.save_file(2);
    cluster.wait_until(|cluster| cluster.has_state_everywhere(file_id, FileState::Live));
    assert!(cluster.get_replica(0).log().is_restricted(victim_id) && cluster.list_pinners(earlier_id).contains(&1));
    let (file_ids, joiner) = ([relay_file_id, file_id], cluster.add_member("b"));
    let count_keys = |cluster: &Cluster, index| {
        file_ids.iter().filter(|&&file_id| cluster.get_replica(index).unwrap_file_key(file_id).is_ok()).count()
    };
    cluster.advance_clock(Duration::from_secs(20));
    assert_eq!(count_keys(&cluster, 1), 0);

    // The sharers sleep through the reinstatement.
    [2, 3].into_iter().for_each(|index| cluster.stop_node(index));
    reject_device(&mut cluster, stolen_admin);
    [2, 3].into_iter().for_each(|index| cluster.start_node(index));
    cluster.wait_until(|cluster| count_keys(cluster, 1) == 2);
    cluster.advance_clock(Duration::from_secs(60));
    assert_eq!((count_keys(&cluster, joiner), cluster.count_entries(0, EntryKind::Grant)), (0, 2));
}
