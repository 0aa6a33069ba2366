use super::plan::{LinkRates, Site};
use super::*;

/// The testbed's scale `small` with half of its file, which has a bound of 11 s.
fn create_plan(seed: u64) -> CrowdPlan {
    let [node_link, wan] = [6.0, 12.0].map(|mbit_s| LinkRates { up_mbit_s: mbit_s, down_mbit_s: mbit_s });
    let sites = vec![Site { wan, node_links: vec![node_link; 6], delay_ms: 0.0 }; 6];
    let fetchers = (1..36).filter(|index| index % 7 != 0).collect();
    CrowdPlan { seed, size_bytes: 8_000_000, timeout_s: 390.0, sites, fetchers, ..CrowdPlan::default() }
}

#[test]
fn each_piece_leaves_the_sharer_and_enters_each_site_about_once() {
    let result = simulate_crowd(&create_plan(1)).unwrap();
    assert!(result.completions_s.values().all(Option::is_some), "{result:?}");
    assert!(result.sharer_copies < 1.2 && result.max_wan_copies < 1.2, "{result:?}");
}

#[test]
fn survivors_finish_when_half_of_the_fetchers_freeze() {
    for seed in 0..3 {
        let (mut plan, mut rng) = (create_plan(seed), StdRng::seed_from_u64(seed));
        let mut survivors = Vec::new();
        for &index in &plan.fetchers {
            plan.arrivals_s.insert(index, rng.random_range(0.0..4.0));
            if rng.random_bool(0.2) {
                plan.sites[index / 6].node_links[index % 6].up_mbit_s /= 10.0;
            }
            if rng.random_bool(0.5) {
                plan.sleeps.push((index, 5.5, plan.timeout_s));
            } else {
                survivors.push(index);
            }
        }
        let result = simulate_crowd(&plan).unwrap();
        assert!(survivors.iter().all(|index| result.completions_s[index].is_some()), "seed={seed} {result:?}");
    }
}

#[test]
fn a_seed_determines_the_result() {
    let plan = CrowdPlan { fetchers: (1..=10).collect(), ..create_plan(1) };
    assert_eq!(simulate_crowd(&plan).unwrap(), simulate_crowd(&plan).unwrap());
}

#[test]
fn neighbour_with_a_slow_uplink_does_not_hold_back_a_fetcher() {
    let (laptop, workstation) = (8, 9);
    for seed in 0..3 {
        let mut plan = CrowdPlan { fetchers: vec![1, 2, laptop, workstation], ..create_plan(seed) };
        plan.sites[1].node_links[laptop % 6] = LinkRates { up_mbit_s: 0.75, down_mbit_s: 3.0 };
        let result = simulate_crowd(&plan).unwrap();
        // The laptop would need 45 s to pass on half of the file.
        assert!(result.completions_s[&workstation].is_some_and(|time_s| time_s < 18.0), "seed={seed} {result:?}");
    }
}

/// Site links have a fifth of the nodes' rate, for a bound of 56 s outside the sharer's site.
fn create_plan_with_slow_site_links(seed: u64) -> CrowdPlan {
    let mut plan = create_plan(seed);
    plan.sites.iter_mut().for_each(|site| site.wan = LinkRates { up_mbit_s: 1.2, down_mbit_s: 1.2 });
    plan
}

#[test]
fn slow_site_uplink_carries_few_duplicates_and_does_not_hold_back_its_own_site() {
    let result = simulate_crowd(&create_plan_with_slow_site_links(1)).unwrap();
    for (index, time_s) in &result.completions_s {
        assert!(time_s.is_some_and(|time_s| time_s < if *index < 6 { 25.0 } else { 75.0 }), "{result:?}");
    }
}

#[test]
fn fetchers_export_the_remaining_pieces_of_a_sharer_that_goes_dark() {
    let mut plan = create_plan_with_slow_site_links(1);
    plan.sleeps.push((plan.sharer, 25.0, plan.timeout_s));
    let result = simulate_crowd(&plan).unwrap();
    assert!(result.completions_s.values().all(Option::is_some), "{result:?}");
}
