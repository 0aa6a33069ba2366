//! The limits of a device and of a site.

use std::num::NonZeroU64;
use std::ops::Range;
use std::time::Duration;

use reelswarm_proto::swarm::TrafficLimits;

use crate::network::Network;

const LIMIT: u64 = 400_000;
const SIZE_BYTES: u64 = 12_000_000;
const IDEAL_SECONDS: f64 = (SIZE_BYTES / LIMIT) as f64;
const WINDOW: Duration = Duration::from_secs(5);
const UP: usize = 0;
const DOWN: usize = 1;
const SITE_LIMIT: TrafficLimits = TrafficLimits { lan: None, wan: None, site: NonZeroU64::new(LIMIT) };

/// Returns the highest rate of `nodes` together within `WINDOW`, over the limit.
fn compute_peak_ratio(network: &Network, nodes: Range<usize>, direction: usize) -> f64 {
    let mut times = Vec::from_iter(network.nodes[nodes].iter().flat_map(|node| &node.site_link_times[direction]));
    times.sort();
    let count_pieces = |index: usize| times[index..].partition_point(|time| **time < *times[index] + WINDOW);
    let piece_count = (0..times.len()).map(count_pieces).max().unwrap();
    (piece_count * network.layout.piece_bytes()) as f64 / WINDOW.as_secs_f64() / LIMIT as f64
}

fn start_fetches(node_sites: &[usize], seeder_count: usize, limited: Range<usize>, fetchers: Range<usize>) -> Network {
    let mut network = Network::new(1, node_sites, seeder_count, SIZE_BYTES);
    network.nodes[limited].iter().for_each(|node| node.limits.set(SITE_LIMIT));
    fetchers.for_each(|fetcher| network.start_fetch(fetcher));
    network
}

fn finish_fetches(network: &mut Network, fetchers: Range<usize>) -> f64 {
    network.run_until(|network| {
        fetchers.clone().all(|fetcher| network.nodes[fetcher].is_frozen || network.is_complete(fetcher))
    });
    network.now.as_secs_f64()
}

#[test]
fn download_from_several_seeders_obeys_the_limit_of_its_device() {
    let mut network = Network::new(1, &[0, 1, 2, 3], 3, SIZE_BYTES);
    network.nodes[3].limits.set(TrafficLimits { wan: NonZeroU64::new(LIMIT), ..TrafficLimits::default() });
    network.start_fetch(3);
    let seconds = finish_fetches(&mut network, 3..4);
    let ratio = compute_peak_ratio(&network, 3..4, DOWN);
    assert!(ratio < 1.05 && seconds < 1.05 * IDEAL_SECONDS, "ratio={ratio}, seconds={seconds}");
}

#[test]
fn importers_of_a_site_share_its_limit() {
    let mut network = start_fetches(&[0, 0, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1], 2, 2..12, 2..12);
    let seconds = finish_fetches(&mut network, 2..12);
    let ratio = compute_peak_ratio(&network, 2..12, DOWN);
    assert!(ratio < 1.1 && seconds < 1.2 * IDEAL_SECONDS, "ratio={ratio}, seconds={seconds}");
}

#[test]
fn seeders_of_a_site_share_its_limit() {
    let mut network = start_fetches(&[0, 0, 0, 0, 1], 4, 0..4, 4..5);
    let seconds = finish_fetches(&mut network, 4..5);
    let ratio = compute_peak_ratio(&network, 0..4, UP);
    assert!(ratio < 1.1 && seconds < 1.1 * IDEAL_SECONDS, "ratio={ratio}, seconds={seconds}");
}

#[test]
fn loss_of_any_device_of_a_limited_site_costs_only_time() {
    for frozen_node in 1..5 {
        let mut network = start_fetches(&[0, 1, 1, 1, 1], 1, 1..5, 1..5);
        network.advance_clock(Duration::from_secs(10));
        network.nodes[frozen_node].is_frozen = true;
        let seconds = finish_fetches(&mut network, 1..5);
        let ratio = compute_peak_ratio(&network, 1..5, DOWN);
        assert!(ratio < 1.1 && seconds < 1.4 * IDEAL_SECONDS, "node {frozen_node}: ratio={ratio}, seconds={seconds}");
    }
}

/// One of the four is the allocator, and two are its witnesses.
#[test]
fn device_that_grants_nothing_delays_its_site_only_briefly() {
    for (liar, limited) in (1..5).flat_map(|liar| [(liar, 1..5), (liar, 0..0)]) {
        let mut network = start_fetches(&[0, 1, 1, 1, 1], 1, limited.clone(), 1..5);
        network.nodes[liar].false_granted_rate = Some(0);
        let seconds = finish_fetches(&mut network, 1..5);
        let ratio = if limited.is_empty() { 0.0 } else { compute_peak_ratio(&network, 1..5, DOWN) };
        assert!(ratio < 1.1 && seconds < IDEAL_SECONDS + 15.0, "node {liar}: ratio={ratio}, seconds={seconds}");
    }
}

#[test]
fn only_the_allocator_can_lift_the_limit_of_its_site() {
    let exceeds_limit = |liar: &usize| {
        let mut network = start_fetches(&[0, 1, 1, 1, 1], 1, 1..5, 1..5);
        network.nodes[*liar].false_granted_rate = Some(10 * LIMIT);
        finish_fetches(&mut network, 1..5);
        compute_peak_ratio(&network, 1..5, DOWN) > 1.1
    };
    assert_eq!((1..5).filter(exceeds_limit).count(), 1);
}

/// Devices of an earlier release ignore the reports, as these frozen ones do.
#[test]
fn device_whose_site_does_not_answer_applies_the_limit_itself() {
    let node_sites = Vec::from_iter((0..200).map(|node| usize::from(node > 0)));
    let mut network = start_fetches(&node_sites, 1, 1..2, 0..0);
    network.nodes[2..].iter_mut().for_each(|node| node.is_frozen = true);
    network.start_fetch(1);
    let seconds = finish_fetches(&mut network, 1..2);
    let ratio = compute_peak_ratio(&network, 1..2, DOWN);
    assert!(ratio < 1.1 && (8.0..12.0).contains(&(seconds - IDEAL_SECONDS)), "ratio={ratio}, seconds={seconds}");
}

#[test]
fn transfer_follows_a_limit_that_starts_and_ends() {
    let mut network = start_fetches(&[0, 1], 1, 0..0, 1..2);
    let counts = [TrafficLimits::default(), SITE_LIMIT, TrafficLimits::default()].map(|limits| {
        network.nodes[1].limits.set(limits);
        network.advance_clock(Duration::from_secs(1));
        let initial_count = network.count_stored_pieces(1);
        network.advance_clock(Duration::from_secs(3));
        u64::from(network.count_stored_pieces(1) - initial_count) * network.layout.piece_bytes() as u64 / 3
    });
    assert!(counts[0] > 2 * LIMIT && counts[1] < LIMIT * 11 / 10 && counts[2] > 2 * LIMIT, "counts={counts:?}");
}

#[test]
fn wan_limit_of_the_only_fast_device_does_not_slow_its_site() {
    let node_sites = [0, 1, 1, 1, 1, 1, 1, 1, 1, 1];
    let mut network = Network::new(1, &node_sites, 1, 2 * SIZE_BYTES);
    network.nodes[1].upload_bytes_per_second *= 10;
    network.nodes[1].limits.set(TrafficLimits { wan: NonZeroU64::new(LIMIT), ..TrafficLimits::default() });
    // With its first pieces, it shows its rate as soon as the others arrive.
    network.start_fetch(1);
    network.advance_clock(Duration::from_secs(5));
    (2..node_sites.len()).for_each(|fetcher| network.start_fetch(fetcher));
    let seconds = finish_fetches(&mut network, 2..node_sites.len());
    assert!(seconds < 35.0, "seconds={seconds}; the seeder's uplink needs 27 s, and the limit 60 s");
}
