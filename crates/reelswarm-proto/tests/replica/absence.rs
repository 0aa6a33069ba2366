//! Repair delays and grace periods in real time, on devices that are rarely awake (I12).

use std::time::Duration;

use reelswarm_crypto::FileId;
use reelswarm_proto::durability::{DevicePrefix, DurabilityMessage, Silence};
use reelswarm_proto::replica::{Command, ControlMessage, Event};

use crate::cluster::{Cluster, TIMEOUT};

const DAY: Duration = Duration::from_hours(24);
const YEAR: Duration = Duration::from_hours(365 * 24);
const AWAKE_DURATION: Duration = Duration::from_secs(150);

/// Stops every node for `duration`, and then starts those of `indices`.
fn restart_after(cluster: &mut Cluster, duration: Duration, indices: &[usize]) {
    (0..cluster.nodes.len()).for_each(|index| cluster.stop_node(index));
    cluster.now += duration;
    indices.iter().for_each(|&index| cluster.start_node(index));
    cluster.wait_until_converged();
}

/// Node 0 shares a file, and nodes 3 and 4 have its replicas. Every node has stored what it knows about the others.
fn start_cluster_with_file(rng_seed: u64) -> (Cluster, FileId) {
    let mut cluster = Cluster::new("aaabc", rng_seed);
    let (file_id, replicas) = cluster.save_file_on_three_nodes(0);
    assert_eq!(replicas, [3, 4]);
    cluster.reconfigure_nodes(0..5, |_| {});
    cluster.advance_clock(Duration::from_secs(5));
    (cluster, file_id)
}

fn count_copies(cluster: &Cluster, index: usize, file_id: FileId) -> usize {
    cluster.get_replica(index).get_file_durability(file_id).unwrap().pinned_copy_count
}

#[test]
fn holder_that_runs_for_minutes_a_day_repairs_after_the_default_delay() {
    let (mut cluster, file_id) = start_cluster_with_file(1);
    for day_count in 1..=3 {
        restart_after(&mut cluster, DAY, &[0, 1, 4]);
        cluster.advance_clock(AWAKE_DURATION);
        let expected_pinners = if day_count < 3 { vec![0, 4] } else { vec![0, 1, 4] };
        assert_eq!(cluster.list_pinners(file_id), expected_pinners, "day_count={day_count}");
    }
}

#[test]
fn device_without_a_copy_reports_a_dead_holder_while_the_other_ones_sleep() {
    let (mut cluster, file_id) = start_cluster_with_file(2);
    restart_after(&mut cluster, 3 * DAY - TIMEOUT, &[0, 1, 2, 4]);
    cluster.advance_clock(Duration::from_secs(3));
    cluster.stop_node(0);
    cluster.stop_node(4);
    let durability = cluster.get_replica(1).get_file_durability(file_id).unwrap();
    let outage_durations = Vec::from_iter(durability.copies.iter().map(|copy| copy.outage_duration));
    assert!(outage_durations[0].is_none() && outage_durations[1] > Some(2 * DAY), "{outage_durations:?}");
    assert_eq!(durability.pinned_copy_count, 3);
    cluster.advance_clock(TIMEOUT);
    assert_eq!(count_copies(&cluster, 1, file_id), 2);
    assert_eq!(cluster.get_replica(1).list_files_at_risk(&[file_id]).len(), 1);
}

#[test]
fn holder_that_returns_after_weeks_does_not_replace_one_that_others_saw_today() {
    let (mut cluster, file_id) = start_cluster_with_file(3);
    restart_after(&mut cluster, 14 * DAY, &[1, 2, 3, 4]);
    cluster.advance_clock(Duration::from_secs(5));
    cluster.stop_node(3);
    cluster.start_node(0);
    cluster.advance_clock(2 * AWAKE_DURATION);
    assert_eq!((cluster.count_started_fetches(), count_copies(&cluster, 0, file_id)), (2, 3));
}

#[test]
fn clock_steps_cause_no_repair_and_end_no_grace_period() {
    let (mut cluster, file_id) = start_cluster_with_file(4);
    let (retracted_id, _) = cluster.save_file(0);
    cluster.run_command(0, Command::Retract(retracted_id)).unwrap();
    cluster.reconfigure_nodes([0], |_| {});
    cluster.stop_node(3);
    let true_offset = cluster.nodes[0].wall_clock_offset;
    for offset in [true_offset + YEAR, true_offset - YEAR, true_offset] {
        cluster.nodes[0].wall_clock_offset = offset;
        cluster.advance_clock(AWAKE_DURATION);
        assert_eq!((cluster.count_started_fetches(), count_copies(&cluster, 0, file_id)), (3, 3));
        assert!(cluster.get_replica(0).list_recoverable_files()[0].remaining_grace_period > 6 * DAY);
    }
    cluster.nodes.iter_mut().for_each(|node| node.wall_clock_offset += YEAR);
    cluster.advance_clock(TIMEOUT);
    assert!(cluster.get_replica(0).list_recoverable_files()[0].remaining_grace_period > 3 * DAY);
}

#[test]
fn grace_period_counts_the_downtime_after_the_retraction_arrives() {
    let (mut cluster, file_id) = start_cluster_with_file(5);
    cluster.stop_node(3);
    cluster.run_command(0, Command::Retract(file_id)).unwrap();
    for day_count in 0..=7 {
        restart_after(&mut cluster, DAY, &[0, 3]);
        cluster.advance_clock(Duration::from_secs(5));
        assert_eq!(cluster.nodes[3].disk.has_intact_copy(file_id), day_count < 7, "day_count={day_count}");
    }
}

#[test]
fn false_reports_only_postpone_a_repair() {
    let (mut cluster, file_id) = start_cluster_with_file(6);
    cluster.reconfigure_nodes([0], |node| node.settings.absence_delay = TIMEOUT);
    cluster.stop_node(3);
    let silences = vec![Silence { device: DevicePrefix::new(cluster.get_device_id(3)), duration_ms: 0 }];
    let declarations = Default::default();
    let report = DurabilityMessage::Report { request_time_ms: u64::MAX, unix_time_ms: None, silences, declarations };
    let event = Event::Message { peer: cluster.get_device_id(2), bytes: ControlMessage::Durability(report).to_bytes() };
    for _ in 0..4 * TIMEOUT.as_secs() {
        cluster.send_event(0, event.clone());
        cluster.advance_clock(Duration::from_secs(1));
    }
    assert_eq!(cluster.list_pinners(file_id).len(), 3);
}

#[test]
fn device_without_neighbours_requests_one_report_in_each_interval() {
    let mut cluster = Cluster::new("ab", 7);
    // The report interval is then 0.5 to 1 s.
    cluster.reconfigure_nodes([0], |node| node.settings.storage_absence_delay = Duration::from_secs(8));
    cluster.advance_clock(Duration::from_secs(5));
    let peer = cluster.get_device_id(1);
    cluster.stop_node(1);
    // One interval may end with a last request to `peer`. After the second, a request is due and the node is still ready.
    cluster.advance_clock(Duration::from_millis(2200));
    assert_eq!(cluster.get_replica(0).synchronizer().list_neighbours(), []);
    cluster.sent_messages.clear();
    let bytes = ControlMessage::Durability(DurabilityMessage::ReportRequest { request_time_ms: 0 }).to_bytes();
    (0..100).for_each(|_| cluster.send_event(0, Event::Message { peer, bytes: bytes.clone() }));
    cluster.run_step();
    let is_request = |message| matches!(message, &ControlMessage::Durability(DurabilityMessage::ReportRequest { .. }));
    assert_eq!(cluster.sent_messages.iter().filter(|(_, message)| is_request(message)).count(), 1);
}
