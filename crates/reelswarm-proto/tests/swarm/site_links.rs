//! What transfers leave of the links for the synchronization of the log.

use std::time::Duration;

use reelswarm_proto::swarm::{SwarmMessage, TrafficClass};

use crate::network::{Network, Packet};

const SEEDER: usize = 0;
const FETCHER: usize = 1;

/// Returns the pieces that arrive from the second to the fifth second of a backlog on `lagging_node`.
fn count_pieces_during_backlog(lagging_node: usize, class: TrafficClass, bytes_per_second: u64) -> u32 {
    let mut network = Network::new(1, &[0, 1], 1, 12 * bytes_per_second);
    network.nodes[SEEDER].upload_bytes_per_second = bytes_per_second;
    network.start_fetch_in_class(FETCHER, class);
    network.advance_clock(Duration::from_secs(3));
    network.nodes[lagging_node].has_log_backlog.set(true);
    network.advance_clock(Duration::from_secs(1));
    let initial_count = network.count_stored_pieces(FETCHER);
    network.advance_clock(Duration::from_secs(4));
    let piece_count = network.count_stored_pieces(FETCHER) - initial_count;
    network.nodes[lagging_node].has_log_backlog.set(false);
    let remaining_time = network.run_until(|network| network.is_complete(FETCHER));
    assert!(remaining_time < Duration::from_secs(11), "remaining_time={remaining_time:?}");
    piece_count
}

#[test]
fn slow_transfer_pauses_while_either_side_has_a_log_backlog() {
    for lagging_node in [SEEDER, FETCHER] {
        assert_eq!(count_pieces_during_backlog(lagging_node, TrafficClass::default(), 500_000), 0);
    }
}

#[test]
fn playback_and_fast_transfers_continue_during_a_log_backlog() {
    for lagging_node in [SEEDER, FETCHER] {
        assert!(count_pieces_during_backlog(lagging_node, TrafficClass::Playback, 500_000) > 20);
        assert!(count_pieces_during_backlog(lagging_node, TrafficClass::default(), 100_000_000) > 20);
    }
}

fn count_importer_tables(packets: &[Packet]) -> usize {
    packets.iter().filter(|packet| matches!(packet, Packet::Message(SwarmMessage::Importers { .. }))).count()
}

#[test]
fn coordinator_dials_other_sites_only_for_a_fetcher_that_can_relay() {
    let fetch_class = TrafficClass::default();
    for (class, size_bytes, expected) in
        [(fetch_class, 1_000_000, true), (fetch_class, 1000, false), (TrafficClass::Repair, 1_000_000, false)]
    {
        let mut network = Network::new(1, &[0, 1, 2], 1, size_bytes);
        network.start_fetch_in_class(FETCHER, class);
        network.run_until(|network| network.is_complete(FETCHER));
        assert_eq!(count_importer_tables(&network.sent_packets) > 0, expected, "{class:?}, size_bytes={size_bytes}");
    }
}

#[test]
fn coordinator_keeps_few_dials_to_a_site_that_is_cut_off_and_finds_it_again() {
    let node_sites: Vec<usize> = (0..42).map(|index| usize::from(index > FETCHER)).collect();
    let mut network = Network::new(1, &node_sites, 1, 100_000_000);
    network.nodes[FETCHER + 1..].iter_mut().for_each(|node| node.is_frozen = true);
    network.start_fetch(FETCHER);
    network.advance_clock(Duration::from_secs(6));
    assert!(count_importer_tables(&network.lost_packets) >= 32, "the first race has to reach every candidate");
    network.lost_packets.clear();
    network.advance_clock(Duration::from_secs(20));
    assert_eq!(count_importer_tables(&network.lost_packets), 4 * 2);

    network.nodes.iter_mut().for_each(|node| node.is_frozen = false);
    network.sent_packets.clear();
    let is_reply = |packet: &Packet| matches!(packet, Packet::Message(SwarmMessage::Importers { is_reply: true, .. }));
    network.advance_clock(Duration::from_millis(5200));
    assert!(network.sent_packets.iter().any(is_reply));
}
