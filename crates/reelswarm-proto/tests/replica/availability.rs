//! How soon a silent holder is replaced, and when users are told about it.

use std::time::Duration;

use reelswarm_crypto::FileId;
use reelswarm_log::MachineId;

use crate::cluster::{Cluster, STEP, TIMEOUT};
use crate::rebalancing::assign_machines;

const HOUR: Duration = Duration::from_hours(1);

/// Runs only a few seconds of each hour, in which the nodes exchange their reports.
fn advance_hours(cluster: &mut Cluster, hour_count: u32) {
    for _ in 0..hour_count {
        cluster.now += HOUR;
        cluster.advance_clock(Duration::from_secs(3));
        cluster.sent_messages.clear();
    }
}

fn is_counted(cluster: &Cluster, observer: usize, holder: usize, file_id: FileId) -> bool {
    let copies = cluster.get_replica(observer).get_file_durability(file_id).unwrap().copies;
    copies.iter().any(|copy| copy.device_id == cluster.get_device_id(holder) && copy.is_counted)
}

#[test]
fn only_a_machine_that_has_run_for_a_week_is_overdue_after_hours() {
    for (run_hour_counts, is_normally_on) in [(&[170][..], true), (&[100, 100], false), (&[170, 4], false)] {
        let mut cluster = Cluster::new("aab", 1);
        let (file_id, holder) = cluster.save_file(0);
        for (run_index, &hour_count) in run_hour_counts.iter().enumerate() {
            if run_index > 0 {
                cluster.stop_node(holder);
                advance_hours(&mut cluster, 3);
                cluster.start_node(holder);
            }
            advance_hours(&mut cluster, hour_count / 2);
            // A restart ends no run.
            cluster.reconfigure_nodes([holder], |_| {});
            advance_hours(&mut cluster, hour_count / 2);
        }
        cluster.stop_node(holder);
        advance_hours(&mut cluster, 4);
        assert!(is_counted(&cluster, 0, holder, file_id), "run_hour_counts={run_hour_counts:?}");
        // The observer remembers the declaration.
        cluster.reconfigure_nodes([0, 1], |_| {});
        advance_hours(&mut cluster, 3);
        assert_eq!(is_counted(&cluster, 0, holder, file_id), !is_normally_on, "run_hour_counts={run_hour_counts:?}");
    }
}

#[test]
fn holder_that_answers_pings_raises_no_alarm_although_reports_lag() {
    let mut cluster = Cluster::new("aaaaaaaaaaaaaaaaaaab", 2);
    let (holder, storage_absence_delay) = (cluster.nodes.len() - 1, Duration::from_secs(6));
    cluster.nodes[holder].info.is_storage = true;
    cluster.reconfigure_nodes(0..=holder, |node| node.settings.storage_absence_delay = storage_absence_delay);
    let (file_id, _) = cluster.save_file(0);
    cluster.wait_until_converged();
    let count_alarms = |cluster: &Cluster| {
        let copies =
            (0..holder).flat_map(|index| cluster.get_replica(index).get_file_durability(file_id).unwrap().copies);
        let copies = copies.filter(|copy| copy.device_id == cluster.get_device_id(holder));
        copies.filter(|copy| copy.outage_duration.is_some() || !copy.is_counted).count()
    };
    for _ in 0..TIMEOUT.as_secs() * 5 {
        cluster.advance_clock(10 * STEP);
        assert_eq!(count_alarms(&cluster), 0, "at {:?}", cluster.now);
    }
    cluster.stop_node(holder);
    assert!(cluster.wait_until(|cluster| count_alarms(cluster) == holder) <= 2 * storage_absence_delay);
}

#[test]
fn daemon_that_sees_a_new_host_name_first_does_not_count_as_a_second_machine() {
    for first_index in [0, 1] {
        let mut cluster = Cluster::new("abc", 3);
        assign_machines(&mut cluster, &[0, 0, 1]);
        cluster.reconfigure_nodes([2], |node| node.settings.quota_bytes = Some(0));
        let (file_id, machine_id) = (cluster.share_file(0), MachineId::from_bytes([2; 32]));
        cluster.reconfigure_nodes([first_index], |node| node.settings.machine_id = Some(machine_id));
        cluster.advance_clock(Duration::from_secs(8));
        let now = cluster.now;
        cluster.get_process(1 - first_index).replica.set_machine_id(machine_id, now);
        cluster.advance_clock(2 * TIMEOUT);
        cluster.assert_pending(0, file_id, "1 of 2 devices");
    }
}

#[test]
fn declaration_reaches_a_site_without_a_neighbour_in_the_declaring_one() {
    let mut cluster = Cluster::new("aaaabbbb", 4);
    let (file_id, holder) = cluster.save_file(0);
    assert!(holder >= 4);
    advance_hours(&mut cluster, 167);
    cluster.now += Duration::from_mins(48);
    // After a jump of the clock, nodes have neighbours in any site. The week ends once those have been replaced.
    cluster.advance_clock(Duration::from_mins(15));
    cluster.stop_node(holder);
    advance_hours(&mut cluster, 8);
    assert!((0..4).all(|observer| !is_counted(&cluster, observer, holder, file_id)));
}
