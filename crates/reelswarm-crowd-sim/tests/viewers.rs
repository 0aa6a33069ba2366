//! A tenth of a crowd plays the file while it is shared.

use reelswarm_crowd_sim::plan::{LinkRates, Plan, Share, Site, Viewing};
use reelswarm_crowd_sim::simulate_plan;

/// Pieces have 64 KiB, so they travel on lanes. The bound is 10 s.
const SIZE_BYTES: u64 = 72_000_000;

#[test]
fn viewers_neither_stall_nor_delay_the_fetchers() {
    let [node_link, wan] = [60.0, 240.0].map(|mbit_s| LinkRates { up_mbit_s: mbit_s, down_mbit_s: mbit_s });
    let sites = vec![Site { wan, node_links: vec![node_link; 4], ..Site::default() }; 6];
    let viewing = Viewing { start_s: 0.0, mbit_s: 30.0, fractions: [0.0, 1.0] };
    let viewings = [5, 14, 23].map(|node| (node, viewing)).into();
    let arrivals_s = (1..24).filter(|node| ![5, 14, 23].contains(node)).map(|node| (node, 0.0)).collect();
    let shares = vec![Share { size_bytes: SIZE_BYTES, arrivals_s, viewings, ..Share::default() }];
    let mut plan = Plan { timeout_s: 60.0, sites, shares, ..Plan::default() };
    for seed in 0..2 {
        plan.seed = seed;
        let share = simulate_plan(&plan).unwrap().shares.remove(0);
        for (node, viewing) in &share.viewings {
            let is_smooth = viewing.is_finished && viewing.first_picture_s < Some(2.0) && viewing.stall_s < 1.0;
            assert!(is_smooth, "seed={seed} node={node} {viewing:?}");
        }
        let last_s = share.fetches.values().map(|fetch| fetch.completion_s.unwrap()).fold(0.0, f64::max);
        assert!(last_s < 13.0 && share.sharer_copies < 1.2, "seed={seed} last_s={last_s} {}", share.sharer_copies);
    }
}
