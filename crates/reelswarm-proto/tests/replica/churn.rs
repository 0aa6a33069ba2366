//! Background work that a simulated year showed to be futile or repeated.

use std::time::Duration;

use reelswarm_crypto::FileId;
use reelswarm_proto::durability::{DurabilityMessage, HolderStatus, Nonce, Operation, Refusal, RequestOptions};
use reelswarm_proto::replica::{Command, ControlMessage, Event, SpacePurpose};
use reelswarm_proto::version::Appended;

use crate::cluster::{Cluster, FILE_BYTES, TIMEOUT};
use crate::repair::save_files;
use crate::space::complete_copy;

fn send_request(cluster: &mut Cluster, index: usize, file_id: FileId, operation: Operation, options: RequestOptions) {
    let (nonce, options) = (Nonce([0; 16]), Appended(Some(options)));
    let request = DurabilityMessage::Request { file_id, nonce, size_bytes: FILE_BYTES, operation, options };
    let bytes = ControlMessage::Durability(request).to_bytes();
    cluster.send_event(index, Event::Message { peer: cluster.get_device_id(0), bytes });
}

#[test]
fn full_devices_are_not_probed_for_each_file_that_lacks_a_spare_pin() {
    let mut cluster = Cluster::new("aaa", 1);
    cluster.reconfigure_nodes([2], |node| node.settings.quota_bytes = Some(0));
    let file_ids = save_files(&mut cluster, 0, 40, FILE_BYTES);
    cluster.advance_clock(Duration::from_mins(7));
    cluster.sent_messages.clear();
    cluster.advance_clock(Duration::from_mins(10));
    let is_refusal = |(_, message): &&(usize, ControlMessage)| {
        matches!(
            message,
            ControlMessage::Durability(DurabilityMessage::Reply {
                status: HolderStatus::Refused(Refusal::NoSpace),
                receipt: None,
                ..
            })
        )
    };
    let refusal_count = cluster.sent_messages.iter().filter(is_refusal).count();
    assert!((1..=8).contains(&refusal_count), "refusal_count={refusal_count}");

    cluster.reconfigure_nodes([2], |node| node.settings.quota_bytes = None);
    cluster.advance_clock(Duration::from_mins(20));
    assert!(file_ids.iter().all(|&file_id| cluster.list_pinners(file_id).len() == 3));
}

#[test]
fn last_repair_asks_a_full_device_again() {
    let mut cluster = Cluster::new("aaaa", 1);
    cluster.reconfigure_nodes([2, 3], |node| node.settings.quota_bytes = Some(0));
    let mut file_ids = save_files(&mut cluster, 0, 40, FILE_BYTES);
    cluster.stop_node(1);
    cluster.remove_device(1);
    cluster.advance_clock(Duration::from_mins(10));
    let file_id = file_ids.pop().unwrap();
    file_ids.into_iter().for_each(|other_id| _ = cluster.run_command(0, Command::Retract(other_id)).unwrap());
    cluster.advance_clock(Duration::from_mins(8));
    cluster.reconfigure_nodes([2], |node| node.settings.quota_bytes = None);
    cluster.advance_clock(Duration::from_mins(10));
    assert_eq!(cluster.list_pinners(file_id), [0, 2]);
}

#[test]
fn spare_pin_waits_for_an_absent_holder_but_not_for_a_removed_one() {
    let mut cluster = Cluster::new("abcd", 2);
    cluster.reconfigure_nodes(0..4, |node| node.settings.storage_absence_delay = TIMEOUT);
    cluster.reconfigure_nodes([1, 2], |node| node.info.is_storage = true);
    let (file_id, _) = cluster.save_file(1);
    cluster.stop_node(2);
    cluster.advance_clock(Duration::from_mins(8));
    assert_eq!(cluster.list_pinners(file_id).len(), 2);
    cluster.remove_device(2);
    cluster.advance_clock(Duration::from_mins(6));
    assert_eq!(cluster.list_pinners(file_id), [0, 1, 3]);
}

#[test]
fn spare_pin_does_not_move_to_a_third_site() {
    let mut cluster = Cluster::new("aab", 3);
    let (file_id, _) = cluster.save_file(0);
    cluster.advance_clock(Duration::from_mins(6));
    cluster.add_member("c");
    cluster.advance_clock(4 * TIMEOUT);
    assert_eq!((cluster.list_pinners(file_id), cluster.count_started_fetches()), (vec![0, 1, 2], 2));
}

/// Node 2 gives up its spare pin, and keeps the copy as cache.
fn displace_spare_pin(rng_seed: u64) -> (Cluster, FileId) {
    let mut cluster = Cluster::new("aaa", rng_seed);
    cluster.reconfigure_nodes([2], |node| node.settings.quota_bytes = Some(FILE_BYTES));
    let (file_id, _) = cluster.save_file(0);
    cluster.advance_clock(Duration::from_mins(6));
    assert_eq!(cluster.list_pinners(file_id), [0, 1, 2]);
    let options = RequestOptions { lacks_room: true, ..RequestOptions::default() };
    send_request(&mut cluster, 2, FileId::from_bytes([1; FileId::LENGTH]), Operation::Query, options);
    cluster.wait_until(|cluster| cluster.list_pinners(file_id) == [0, 1]);
    (cluster, file_id)
}

#[test]
fn displaced_pin_is_not_taken_over_again() {
    let (mut cluster, file_id) = displace_spare_pin(4);
    cluster.advance_clock(Duration::from_secs(5));
    send_request(&mut cluster, 2, file_id, Operation::Takeover, RequestOptions::default());
    for _ in 0..200 {
        cluster.run_step();
        assert_eq!(cluster.list_pinners(file_id), [0, 1]);
    }
}

#[test]
fn refused_takeover_is_not_requested_at_each_probe() {
    let (mut cluster, _) = displace_spare_pin(4);
    cluster.reconfigure_nodes([1], |node| node.settings.quota_bytes = Some(0));
    cluster.sent_messages.clear();
    cluster.advance_clock(Duration::from_mins(2));
    let is_takeover = |(_, message): &&(usize, ControlMessage)| {
        matches!(message, ControlMessage::Durability(DurabilityMessage::Request { operation: Operation::Takeover, .. }))
    };
    let request_count = cluster.sent_messages.iter().filter(is_takeover).count();
    assert!((1..=8).contains(&request_count), "request_count={request_count}");
}

#[test]
fn displaced_pin_waits_for_a_sleeping_holder_instead_of_moving() {
    let mut cluster = Cluster::new("aaa", 4);
    cluster.reconfigure_nodes([2], |node| node.settings.quota_bytes = Some(FILE_BYTES));
    let (file_id, _) = cluster.save_file(0);
    cluster.advance_clock(Duration::from_mins(6));
    cluster.add_member("a");
    cluster.wait_until_converged();
    cluster.stop_node(1);
    let options = RequestOptions { lacks_room: true, ..RequestOptions::default() };
    send_request(&mut cluster, 2, FileId::from_bytes([1; FileId::LENGTH]), Operation::Query, options);
    cluster.advance_clock(Duration::from_secs(40));
    assert_eq!(cluster.list_pinners(file_id), [0, 2]);
    cluster.start_node(1);
    cluster.wait_until(|cluster| cluster.list_pinners(file_id) == [0, 1]);
}

#[test]
fn room_that_a_displaced_pin_leaves_takes_no_spare_pin_for_a_week() {
    let (mut cluster, file_id) = displace_spare_pin(7);
    cluster.advance_clock(Duration::from_mins(20));
    assert_eq!(cluster.list_pinners(file_id), [0, 1]);
    let unix_time = cluster.nodes[2].wall_clock_offset + cluster.now + Duration::from_hours(7 * 24);
    let now = cluster.now;
    cluster.nodes[2].wall_clock_offset = unix_time - now;
    cluster.get_process(2).replica.set_wall_time(unix_time, now);
    cluster.advance_clock(Duration::from_mins(20));
    assert_eq!(cluster.list_pinners(file_id), [0, 1, 2]);
}

#[test]
fn spare_pin_gives_way_to_the_upload_of_a_removed_device() {
    let mut cluster = Cluster::new("aaa", 6);
    cluster.reconfigure_nodes([2], |node| node.settings.quota_bytes = Some(FILE_BYTES));
    cluster.save_file(0);
    cluster.advance_clock(Duration::from_mins(6));
    let file_id = FileId::from_bytes([1; FileId::LENGTH]);
    assert!(cluster.reserve_space(2, file_id, FILE_BYTES, SpacePurpose::Rescue).is_err());
    cluster.advance_clock(Duration::from_secs(10));
    assert!(cluster.reserve_space(2, file_id, FILE_BYTES, SpacePurpose::Rescue).is_ok());
}

#[test]
fn slow_save_shares_its_link_with_only_two_repairs() {
    let mut cluster = Cluster::new("aaaa", 5);
    cluster.reconfigure_nodes([0, 2], |node| {
        (node.info.is_storage, node.settings.quota_bytes) = (true, Some(5 * FILE_BYTES));
    });
    let file_ids = save_files(&mut cluster, 0, 5, FILE_BYTES);
    cluster.nodes[1].fetch_bytes_per_second = 100_000;
    let slow_id = cluster.begin_share(3, 40 * FILE_BYTES, 2);
    cluster.finish_share(3, slow_id);
    cluster.advance_clock(Duration::from_mins(31));
    let options = RequestOptions { is_background: true, ..RequestOptions::default() };
    file_ids.iter().for_each(|&file_id| send_request(&mut cluster, 1, file_id, Operation::Store, options));
    cluster.advance_clock(Duration::from_secs(1));
    assert_eq!(cluster.nodes[1].started_fetch_count, 3);
}

/// Advances to just after an instant at which background changes are announced.
fn start_announcement_period(cluster: &mut Cluster, index: usize) {
    while (cluster.nodes[index].wall_clock_offset + cluster.now).as_millis() % 10_000 >= 100 {
        cluster.run_step();
    }
}

#[test]
fn burst_of_rescued_pins_is_announced_at_one_instant() {
    let mut cluster = Cluster::new("aaa", 8);
    let file_ids = save_files(&mut cluster, 0, 4, FILE_BYTES);
    let index = cluster.add_member("a");
    cluster.wait_until_converged();
    (0..index).for_each(|index| cluster.stop_node(index));
    start_announcement_period(&mut cluster, index);
    let count_announced_pins = |cluster: &Cluster| {
        let (log, device_id) = (cluster.get_replica(index).log(), cluster.get_device_id(index));
        file_ids.iter().filter(|&&file_id| log.get_holding(device_id, file_id).is_pinned).count()
    };
    for &file_id in &file_ids {
        complete_copy(&mut cluster, index, file_id, SpacePurpose::Rescue).unwrap();
        cluster.advance_clock(Duration::from_secs(2));
        assert_eq!((cluster.list_pinners(file_id), count_announced_pins(&cluster)), (vec![index], 1));
    }
    cluster.advance_clock(Duration::from_secs(3));
    assert_eq!(count_announced_pins(&cluster), file_ids.len());
}

fn assert_unseed_is_announced(cluster: &mut Cluster, index: usize, file_id: FileId) {
    assert!(cluster.is_listed_seeder(index, index, file_id));
    cluster.run_command(index, Command::Unseed(file_id)).unwrap();
    cluster.advance_clock(Duration::from_secs(1));
    assert!(!cluster.is_listed_seeder(0, index, file_id));
}

#[test]
fn unseed_is_not_deferred_with_background_changes() {
    let mut cluster = Cluster::new("aaa", 8);
    let file_ids = save_files(&mut cluster, 0, 3, FILE_BYTES);
    let index = cluster.add_member("a");
    cluster.wait_until_converged();
    file_ids[..2].iter().for_each(|&file_id| cluster.seed_file(index, file_id));
    start_announcement_period(&mut cluster, index);
    // The first request defers the announcement of a pin, and the second those of evictions.
    let options = RequestOptions { is_background: true, is_rebalance: true, ..RequestOptions::default() };
    file_ids[1..].iter().for_each(|&file_id| send_request(&mut cluster, index, file_id, Operation::Store, options));
    cluster.advance_clock(Duration::from_secs(1));
    file_ids[..2].iter().for_each(|&file_id| assert_unseed_is_announced(&mut cluster, index, file_id));
}
