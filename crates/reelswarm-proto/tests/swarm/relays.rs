//! Idle devices that relay a crowd's pieces.

use std::ops::Range;
use std::time::Duration;

use reelswarm_proto::swarm::SwarmMessage;

use crate::network::{Network, Packet, UPLOAD_BYTES_PER_SECOND};

const FETCHERS: Range<usize> = 1..9;
const IDLE_NODES: Range<usize> = FETCHERS.end..FETCHERS.end + 8;
/// The time in which the seeder uploads the file once.
const BOUND_SECONDS: u64 = 20;

/// The fetchers have half of the seeder's upload rate, so by themselves they need almost twice the bound.
fn start_crowd(seed: u64, upload_bytes_per_second: u64, allows_relays: bool) -> Network {
    let mut network = Network::new(seed, &[0; IDLE_NODES.end], 1, BOUND_SECONDS * upload_bytes_per_second);
    for (index, node) in network.nodes.iter_mut().enumerate() {
        node.upload_bytes_per_second = upload_bytes_per_second / if FETCHERS.contains(&index) { 2 } else { 1 };
        node.may_relay = allows_relays;
    }
    FETCHERS.for_each(|fetcher| network.start_fetch(fetcher));
    network
}

fn finish_crowd(network: &mut Network) -> Duration {
    network.run_until(|network| FETCHERS.into_iter().all(|fetcher| network.is_complete(fetcher)))
}

fn count_relays(network: &Network) -> usize {
    IDLE_NODES.filter(|index| network.is_relaying(*index)).count()
}

#[test]
fn idle_devices_make_up_for_slow_uplinks_and_stop_after_the_crowd() {
    let baseline = finish_crowd(&mut start_crowd(1, UPLOAD_BYTES_PER_SECOND / 4, false));
    let mut network = start_crowd(1, UPLOAD_BYTES_PER_SECOND / 4, true);
    let duration = finish_crowd(&mut network);
    assert!(duration < baseline.mul_f64(0.75), "duration={duration:?} baseline={baseline:?}");
    for node in &network.nodes[IDLE_NODES] {
        assert!(node.stored_indexes.iter().all(|index| index % 8 == node.stored_indexes[0] % 8));
        assert!(node.upload_times.len() > 2 * node.stored_indexes.len());
    }
    network.advance_clock(Duration::from_secs(10));
    assert_eq!(count_relays(&network), 0);
}

#[test]
fn frozen_or_lying_relays_cost_only_a_moment() {
    let baseline = finish_crowd(&mut start_crowd(2, UPLOAD_BYTES_PER_SECOND / 4, false));
    for is_frozen in [true, false] {
        let mut network = start_crowd(2, UPLOAD_BYTES_PER_SECOND / 4, true);
        let start_delay = network.run_until(|network| count_relays(network) == IDLE_NODES.len());
        network.advance_clock(Duration::from_secs(1));
        for node in &mut network.nodes[IDLE_NODES] {
            (node.is_frozen, node.sends_invalid_pieces) = (is_frozen, true);
        }
        let duration = start_delay + Duration::from_secs(1) + finish_crowd(&mut network);
        assert!(duration < baseline + Duration::from_secs(2), "{is_frozen} {duration:?} baseline={baseline:?}");
    }
}

#[test]
fn relay_ends_when_its_device_starts_a_fetch() {
    let mut network = start_crowd(3, UPLOAD_BYTES_PER_SECOND / 4, true);
    network.run_until(|network| network.nodes[IDLE_NODES.start].upload_times.len() > 10);
    network.start_fetch(IDLE_NODES.start);
    assert!(!network.is_relaying(IDLE_NODES.start));
    assert_eq!(network.count_stored_pieces(IDLE_NODES.start), 0);
    network.run_until(|network| network.is_complete(IDLE_NODES.start));
}

#[test]
fn relay_drops_its_oldest_pieces_and_a_fetcher_that_lags_still_completes() {
    // Each stripe has 100 MB in pieces of 128 KiB.
    let mut network = start_crowd(4, 40 * UPLOAD_BYTES_PER_SECOND, true);
    network.nodes[FETCHERS.start].download_delay = Duration::from_millis(300);
    finish_crowd(&mut network);
    for node in &network.nodes[IDLE_NODES] {
        assert!(node.stored_indexes.len() > 512 && node.max_relayed_count <= 513, "{}", node.max_relayed_count);
    }
    assert!(network.sent_packets.iter().any(|packet| matches!(packet, Packet::Message(SwarmMessage::Withdraw(..)))));
}
