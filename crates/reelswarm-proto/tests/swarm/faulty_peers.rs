//! Fetches with frozen, slow and corrupt peers.

use std::time::Duration;

use crate::network::{Network, ONE_WAY_DELAY, UPLOAD_BYTES_PER_SECOND};

const SEED_COUNT: u64 = 8;

#[test]
fn fetch_starts_within_600_ms_when_29_of_30_seeders_are_frozen() {
    let (seeder_count, fetcher) = (30, 30);
    for live_seeder in 0..seeder_count {
        let mut network = Network::new(live_seeder as u64, &[0; 31], seeder_count, 4 * UPLOAD_BYTES_PER_SECOND);
        (0..seeder_count).for_each(|index| network.nodes[index].is_frozen = index != live_seeder);
        network.start_fetch(fetcher);
        // One tick without a coordinator, and two until the number of dials has grown to all seeders.
        let start_delay = network.run_until(|network| network.count_stored_pieces(fetcher) > 0);
        assert!(start_delay < Duration::from_millis(600), "live_seeder={live_seeder} start_delay={start_delay:?}");
        let duration = network.run_until(|network| network.is_complete(fetcher));
        assert!(duration < Duration::from_millis(4400), "live_seeder={live_seeder} duration={duration:?}");
    }
}

#[test]
fn one_slow_seeder_of_four_adds_at_most_ten_percent() {
    let (slow_seeder, fetcher) = (3, 4);
    for seed in 0..SEED_COUNT {
        let [baseline, duration] = [3, 4].map(|seeder_count| {
            let mut network = Network::new(seed, &[0; 5], seeder_count, 15 * UPLOAD_BYTES_PER_SECOND);
            network.nodes[slow_seeder].upload_bytes_per_second = 10_000;
            network.start_fetch(fetcher);
            let duration = network.run_until(|network| network.is_complete(fetcher));
            assert_eq!(network.nodes[slow_seeder].upload_times.is_empty(), seeder_count == 3, "seed={seed}");
            duration
        });
        assert!(duration <= baseline.mul_f64(1.1), "seed={seed} duration={duration:?} baseline={baseline:?}");
    }
}

#[test]
fn new_fetcher_is_served_when_frozen_fetchers_hold_every_upload_slot() {
    // Each node has its own site, so every fetcher requests pieces from the seeder.
    let node_sites: Vec<usize> = (0..18).collect();
    let new_fetcher = node_sites.len() - 1;
    for (seed, arrival_ms) in (0..SEED_COUNT).flat_map(|seed| [(seed, 20), (seed, 500)]) {
        let mut network = Network::new(seed, &node_sites, 1, 4 * UPLOAD_BYTES_PER_SECOND);
        (1..new_fetcher).for_each(|fetcher| network.start_fetch(fetcher));
        network.advance_clock(Duration::from_secs(1));
        network.nodes[1..new_fetcher].iter_mut().for_each(|node| node.is_frozen = true);
        network.advance_clock(Duration::from_millis(arrival_ms));

        let upload_count = network.nodes[0].upload_times.len();
        network.start_fetch(new_fetcher);
        let start_delay = network.run_until(|network| network.nodes[0].upload_times.len() > upload_count);
        // With a free slot, the first upload starts after two round trips. Slots may expire within 500 ms.
        assert!(
            arrival_ms == 500 || start_delay > 20 * ONE_WAY_DELAY,
            "seed={seed}: the setup left an upload slot free"
        );
        // The transfer takes 4 s.
        let duration = start_delay + network.run_until(|network| network.is_complete(new_fetcher));
        assert!(duration < Duration::from_millis(6500), "seed={seed} arrival_ms={arrival_ms} duration={duration:?}");
    }
}

#[test]
fn sender_of_an_invalid_piece_gets_no_further_claim_and_the_fetch_completes() {
    let (corrupt_seeder, fetcher) = (0, 2);
    for seed in 0..SEED_COUNT {
        let mut network = Network::new(seed, &[0; 3], 2, 4 * UPLOAD_BYTES_PER_SECOND);
        network.nodes[corrupt_seeder].sends_invalid_pieces = true;
        network.start_fetch(fetcher);
        let duration = network.run_until(|network| network.is_complete(fetcher));
        assert!(duration < Duration::from_millis(4400), "seed={seed} duration={duration:?}");
        let rejection_time = network.nodes[fetcher].rejection_times[0];
        let last_upload_time = *network.nodes[corrupt_seeder].upload_times.last().unwrap();
        assert!(
            last_upload_time <= rejection_time + ONE_WAY_DELAY,
            "seed={seed} last_upload_time={last_upload_time:?}"
        );
    }
}

#[test]
fn every_uplink_is_used_when_neighbours_have_just_finished() {
    let (holder_count, fetcher) = (4, 4);
    for seed in 0..SEED_COUNT {
        let mut network = Network::new(seed, &[0; 5], holder_count, 16 * UPLOAD_BYTES_PER_SECOND);
        (1..holder_count).for_each(|neighbour| network.start_fetch(neighbour));
        network.run_until(|network| (1..holder_count).all(|neighbour| network.is_complete(neighbour)));
        network.advance_clock(Duration::from_secs(5));
        network.start_fetch(fetcher);
        let duration = network.run_until(|network| network.is_complete(fetcher));
        assert!(duration < Duration::from_millis(4400), "seed={seed} duration={duration:?}");
    }
}

#[test]
fn slow_fetcher_that_overstates_its_rate_delays_its_site_only_briefly() {
    let (node_sites, bound) = ([&[0][..], &[1; 12]].concat(), Duration::from_secs(60));
    // These two finish first, and then have the only copy in their site of many pieces.
    for liar in [1, 5] {
        let mut network = Network::new(liar as u64, &node_sites, 1, bound.as_secs() * UPLOAD_BYTES_PER_SECOND);
        network.nodes[liar].overstates_itself = true;
        network.nodes[liar].upload_bytes_per_second /= 10;
        (1..=12).for_each(|fetcher| network.start_fetch(fetcher));
        let duration = network.run_until(|network| (1..=12).all(|fetcher| network.is_complete(fetcher)));
        assert!(duration < bound + Duration::from_secs(25), "liar={liar} duration={duration:?}");
    }
}
