//! I13: the copies of files whose entries a removal does not name.

use std::time::Duration;

use reelswarm_log::{EntryKind, FileState, RemovalTarget};
use reelswarm_proto::replica::Command;

use crate::cluster::Cluster;

const GRACE_PERIOD: Duration = Duration::from_mins(2);

fn reject_device(cluster: &mut Cluster, index: usize) {
    let target = RemovalTarget::Device(cluster.get_device_id(index));
    cluster.run_command(0, Command::Reject { target, kept_targets: Vec::new(), root_key: None }).unwrap();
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
