//! The cases that the simulated year has found in groups with little room.

use reelswarm_proto::replica::{Command, SpacePurpose};

use crate::cluster::{Cluster, FILE_BYTES, TIMEOUT};
use crate::repair::save_files;
use crate::space::{complete_copy, publish_output};

/// A repair that is only a precaution skips a device with 8 fetches.
#[test]
fn rescued_copy_is_repaired_onto_a_busy_device() {
    for fetch_count in [7, 8] {
        let mut cluster = Cluster::new("aaa", 1);
        let other_ids = save_files(&mut cluster, 0, fetch_count, FILE_BYTES);
        let (file_id, _) = cluster.save_file(0);
        let [receiver, successor] = [(); 2].map(|()| cluster.add_member("a"));
        cluster.wait_until_converged();
        cluster.nodes[successor].fetch_bytes_per_second = FILE_BYTES / 1000;
        for other_id in other_ids {
            cluster.run_command(successor, Command::Seed(other_id)).unwrap();
        }
        (0..3).for_each(|index| cluster.stop_node(index));
        assert_eq!(cluster.get_process(successor).fetches.len(), fetch_count);
        complete_copy(&mut cluster, receiver, file_id, SpacePurpose::Rescue).unwrap();
        cluster.advance_clock(4 * TIMEOUT);
        let is_repairing = cluster.get_process(successor).fetches.contains(&file_id);
        assert!(is_repairing, "the rescued copy is not being repaired, fetch_count={fetch_count}");
    }
}

#[test]
fn draining_device_seals_its_output_only_if_no_holder_answers() {
    for is_holder_running in [true, false] {
        let mut cluster = Cluster::new("aab", 3);
        let (file_id, replica) = cluster.save_file(1);
        assert_eq!(replica, 2);
        let index = cluster.add_member("a");
        cluster.wait_until_converged();
        cluster.run_command(index, Command::SetDraining(true)).unwrap();
        publish_output(&mut cluster, index, file_id);
        if !is_holder_running {
            cluster.stop_node(replica);
        }
        cluster.stop_node(1);
        cluster.remove_device(1);
        cluster.advance_clock(2 * TIMEOUT);
        assert_eq!(cluster.nodes[index].started_fetch_count, usize::from(!is_holder_running));
    }
}
