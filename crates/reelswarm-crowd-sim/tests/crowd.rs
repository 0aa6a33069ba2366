//! Small crowds on slow links.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use reelswarm_crowd_sim::plan::{DiskRates, LinkRates, Plan, RateLimits, Share, Site, SitePair, Switch};
use reelswarm_crowd_sim::report::{LinkReport, Report};
use reelswarm_crowd_sim::simulate_plan;

const SIZE_BYTES: u64 = 8_000_000;

/// The testbed's scale `small` with half of its file, which has a bound of 11 s.
fn create_plan_for(fetchers: impl IntoIterator<Item = usize>, seed: u64) -> Plan {
    let [node_link, wan] = [6.0, 12.0].map(|mbit_s| LinkRates { up_mbit_s: mbit_s, down_mbit_s: mbit_s });
    let sites = vec![Site { wan, node_links: vec![node_link; 6], ..Site::default() }; 6];
    let arrivals_s = fetchers.into_iter().map(|node| (node, 0.0)).collect();
    let shares = vec![Share { size_bytes: SIZE_BYTES, arrivals_s, ..Share::default() }];
    Plan { seed, timeout_s: 390.0, sites, shares, ..Plan::default() }
}

fn create_plan(seed: u64) -> Plan {
    create_plan_for((1..36).filter(|node| node % 7 != 0), seed)
}

/// Site links have a fifth of the nodes' rate, for a bound of 56 s outside the sharer's site.
fn create_plan_with_slow_site_links(seed: u64) -> Plan {
    let mut plan = create_plan(seed);
    plan.sites.iter_mut().for_each(|site| site.wan = LinkRates { up_mbit_s: 1.2, down_mbit_s: 1.2 });
    plan
}

fn get_completion_s(report: &Report, node: usize) -> f64 {
    report.shares[0].fetches[&node].completion_s.unwrap_or(f64::INFINITY)
}

fn list_incomplete_nodes(report: &Report) -> Vec<usize> {
    report.shares[0].fetches.keys().copied().filter(|node| get_completion_s(report, *node).is_infinite()).collect()
}

#[test]
fn each_piece_leaves_the_sharer_and_enters_each_site_about_once() {
    let report = simulate_plan(&create_plan(1)).unwrap();
    assert_eq!(list_incomplete_nodes(&report), [0; 0]);
    for link in report.site_links.iter().map(|[_, downlink]| downlink).chain([&report.node_links[0][0]]) {
        assert!((link.carried_bytes as f64) < 1.2 * SIZE_BYTES as f64, "{link:?}");
    }
}

#[test]
fn survivors_finish_when_half_of_the_fetchers_freeze() {
    for seed in 0..3 {
        let (mut plan, mut rng) = (create_plan(seed), StdRng::seed_from_u64(seed));
        let mut survivors = Vec::new();
        for (&node, arrival_s) in &mut plan.shares[0].arrivals_s {
            *arrival_s = rng.random_range(0.0..4.0);
            if rng.random_bool(0.2) {
                plan.sites[node / 6].node_links[node % 6].up_mbit_s /= 10.0;
            }
            if rng.random_bool(0.5) {
                plan.sleeps.push((node, 5.5, plan.timeout_s));
            } else {
                survivors.push(node);
            }
        }
        let incomplete_nodes = list_incomplete_nodes(&simulate_plan(&plan).unwrap());
        assert!(survivors.iter().all(|node| !incomplete_nodes.contains(node)), "seed={seed} {incomplete_nodes:?}");
    }
}

#[test]
fn a_seed_determines_the_report_with_and_without_threads() {
    let mut plan = create_plan_for(1..=14, 1);
    plan.sites.iter_mut().for_each(|site| site.delay_ms = 20.0);
    assert_eq!(simulate_plan(&plan).unwrap(), simulate_plan(&Plan { uses_threads: true, ..plan.clone() }).unwrap());
}

#[test]
fn plan_with_an_unknown_node_is_refused() {
    let error = simulate_plan(&create_plan_for([36], 1)).unwrap_err();
    assert_eq!(error.to_string(), "the plan names node 36, but its sites have 36 nodes");
}

#[test]
fn disk_limits_a_fetch() {
    let mut plan = create_plan_for([1], 1);
    plan.disks.insert(1, DiskRates { read_mbit_s: 0.0, write_mbit_s: 1.0 });
    let completion_s = get_completion_s(&simulate_plan(&plan).unwrap(), 1);
    assert!((64.0..67.0).contains(&completion_s), "completion_s={completion_s}");
}

#[test]
fn rate_between_two_sites_limits_a_fetch() {
    let mut plan = create_plan_for([6], 1);
    plan.sites.truncate(2);
    plan.site_pairs.push(SitePair { sites: [1, 0], round_trip_ms: 50.0, mbit_s: 2.0, loss_percent: 0.1 });
    let completion_s = get_completion_s(&simulate_plan(&plan).unwrap(), 6);
    assert!((33.4..38.0).contains(&completion_s), "completion_s={completion_s}");
}

#[test]
fn neighbour_with_a_slow_uplink_does_not_hold_back_a_fetcher() {
    let (laptop, workstation) = (8, 9);
    for seed in 0..3 {
        let mut plan = create_plan_for([1, 2, laptop, workstation], seed);
        plan.sites[1].node_links[laptop % 6] = LinkRates { up_mbit_s: 0.75, down_mbit_s: 3.0 };
        let completion_s = get_completion_s(&simulate_plan(&plan).unwrap(), workstation);
        // The laptop would need 45 s to pass on half of the file.
        assert!(completion_s < 18.0, "seed={seed} completion_s={completion_s}");
    }
}

#[test]
fn slow_site_uplink_carries_few_duplicates_and_does_not_hold_back_its_own_site() {
    // The last completion varies by 2 s between seeds.
    let last_completions_s = [1, 2, 3].map(|seed| {
        let report = simulate_plan(&create_plan_with_slow_site_links(seed)).unwrap();
        assert!((1..6).all(|node| get_completion_s(&report, node) < 25.0), "seed={seed}");
        report.shares[0].fetches.keys().map(|node| get_completion_s(&report, *node)).fold(0.0, f64::max)
    });
    assert!(last_completions_s.iter().sum::<f64>() / 3.0 < 75.0, "last_completions_s={last_completions_s:?}");
}

#[test]
fn fetchers_export_the_remaining_pieces_of_a_sharer_that_stops_answering() {
    let mut plan = create_plan_with_slow_site_links(1);
    plan.sleeps.push((0, 25.0, plan.timeout_s));
    assert_eq!(list_incomplete_nodes(&simulate_plan(&plan).unwrap()), [0; 0]);
}

#[test]
fn file_with_small_pieces_takes_the_link_from_one_with_large_pieces_and_a_lower_priority() {
    let mut plan = Plan { timeout_s: 40.0, ..create_plan_for([1], 1) };
    let (start_s, bound_s) = (10.0, 11.2);
    plan.shares[0] = Share { start_s, replica: Some(1), ..plan.shares[0].clone() };
    plan.shares.push(Share { size_bytes: 1000 << 20, priority: -5, start_s: 0.0, ..plan.shares[0].clone() });
    let duration_s = get_completion_s(&simulate_plan(&plan).unwrap(), 1) - start_s;
    assert!(duration_s < 1.5 * bound_s, "duration_s={duration_s}");
}

/// One site of six nodes at 6 Mbit/s. Node 0 shares with `fetchers`, and the first of them is the replica.
fn create_site_plan(fetchers: &[usize], switches: Vec<Switch>) -> Plan {
    let mut plan = create_plan_for(fetchers.iter().copied(), 1);
    plan.sites.truncate(1);
    (plan.sites[0].switches, plan.shares[0].replica) = (switches, Some(fetchers[0]));
    plan.environment.allows_relays = false;
    plan
}

fn create_switch(mbit_s: f64, nodes: &[usize], parent: Option<usize>) -> Switch {
    let uplink = LinkRates { up_mbit_s: mbit_s, down_mbit_s: mbit_s };
    Switch { uplink, nodes: nodes.to_vec(), parent, ..Switch::default() }
}

/// Returns the copies of the file on the uplink and the downlink of each switch.
fn count_switch_copies(report: &Report) -> Vec<[usize; 2]> {
    let count_copies = |link: LinkReport| link.carried_bytes / SIZE_BYTES as usize;
    report.switch_links.iter().map(|links| links.map(count_copies)).collect()
}

#[test]
fn piece_crosses_only_the_switches_between_two_nodes() {
    let switches = vec![
        create_switch(0.1, &[], None),
        create_switch(6.0, &[0], Some(0)),
        create_switch(2.0, &[], Some(0)),
        create_switch(6.0, &[1], Some(2)),
    ];
    let report = simulate_plan(&create_site_plan(&[1], switches)).unwrap();
    assert_eq!(count_switch_copies(&report), [[0, 0], [1, 0], [0, 1], [0, 1]]);
    assert_eq!(report.shares[0].piece_counts, [(0, 1, report.shares[0].piece_count)]);
    assert!((33.4..38.0).contains(&get_completion_s(&report, 1)), "{report:?}");
}

#[test]
fn piece_crosses_a_shared_medium_twice_between_two_of_its_members() {
    let medium = Switch { is_shared_medium: true, ..create_switch(4.0, &[0, 1], None) };
    let report = simulate_plan(&create_site_plan(&[1], vec![medium])).unwrap();
    assert_eq!(count_switch_copies(&report), [[0, 2]]);
    assert!((33.4..40.0).contains(&get_completion_s(&report, 1)), "{report:?}");
}

#[test]
fn shallow_queue_drops_packets_and_still_carries_its_rate() {
    let switch = Switch { buffer_ms: 3.0, ..create_switch(2.0, &[1], None) };
    let report = simulate_plan(&create_site_plan(&[1], vec![switch])).unwrap();
    assert!(report.switch_links[0][1].drop_count > 0);
    assert!((33.4..38.0).contains(&get_completion_s(&report, 1)), "{report:?}");
}

#[test]
fn configured_limit_applies_to_sending_and_receiving_by_the_label_of_the_peer() {
    for (node, label, expected_s) in [(0, 0, 32.0..36.0), (1, 0, 32.0..36.0), (1, 1, 11.0..14.0)] {
        let mut plan = create_site_plan(&[1], Vec::new());
        plan.rate_limits.insert(node, RateLimits { lan_mbit_s: 2.0, wan_mbit_s: 0.0 });
        plan.site_labels.insert(1, label);
        let completion_s = get_completion_s(&simulate_plan(&plan).unwrap(), 1);
        assert!(expected_s.contains(&completion_s), "node={node} label={label} completion_s={completion_s}");
    }
}

#[test]
fn read_back_overlaps_the_transfer() {
    let mut plan = create_site_plan(&[1], Vec::new());
    plan.disks.insert(1, DiskRates { read_mbit_s: 2.0, write_mbit_s: 0.0 });
    let completion_s = get_completion_s(&simulate_plan(&plan).unwrap(), 1);
    assert!((32.0..34.0).contains(&completion_s), "completion_s={completion_s}");
}

#[test]
fn partition_postpones_a_fetch_from_another_site() {
    let mut plan = create_plan_for([6], 1);
    plan.sites.truncate(2);
    plan.partitions.push((1, 3.0, 10.0));
    let completion_s = get_completion_s(&simulate_plan(&plan).unwrap(), 6);
    assert!((21.0..35.0).contains(&completion_s), "completion_s={completion_s}");
}

#[test]
fn switch_that_precedes_its_parent_is_refused() {
    let error = simulate_plan(&create_site_plan(&[1], vec![create_switch(1.0, &[], Some(0))])).unwrap_err();
    assert_eq!(error.to_string(), "switch 0 has parent Some(0), which does not precede it");
}
