//! Crowds in which the roles have to follow the network: behind switches, and at mixed rates.

use reelswarm_crowd_sim::plan::{LinkRates, Plan, Share, Site, Switch};
use reelswarm_crowd_sim::report::ShareReport;
use reelswarm_crowd_sim::simulate_plan;

fn create_link(mbit_s: f64) -> LinkRates {
    LinkRates { up_mbit_s: mbit_s, down_mbit_s: mbit_s }
}

/// Node 0 shares a file of 2,000 pieces, and all others fetch it.
fn simulate_site(site: Site, timeout_s: f64) -> ShareReport {
    simulate_seed(site, 1, timeout_s)
}

fn simulate_seed(site: Site, seed: u64, timeout_s: f64) -> ShareReport {
    let arrivals_s = (1..site.node_links.len()).map(|node| (node, 0.0)).collect();
    let shares = vec![Share { size_bytes: 32_000_000, arrivals_s, ..Share::default() }];
    simulate_plan(&Plan { seed, timeout_s, sites: vec![site], shares, ..Plan::default() }).unwrap().shares.remove(0)
}

#[test]
fn each_piece_enters_each_switch_about_once() {
    let create_switch =
        |first| Switch { uplink: create_link(9.0), nodes: (first..first + 8).collect(), ..Switch::default() };
    let switches = [0, 8, 16].map(create_switch).into();
    let report = simulate_site(Site { node_links: vec![create_link(6.0); 24], switches, ..Site::default() }, 400.0);
    assert!(report.fetches.values().all(|fetch| fetch.completion_s.is_some()));
    for switch in 0..3 {
        let imports = report.piece_counts.iter().filter(|(from, to, _)| from / 8 != switch && to / 8 == switch);
        let import_count: u32 = imports.map(|(_, _, count)| count).sum();
        assert!(2 * import_count < 3 * report.piece_count, "switch={switch} import_count={import_count}");
    }
}

#[test]
fn uploads_across_a_congested_link_do_not_starve_the_members_of_a_desk_switch() {
    let create_desk = |first| Switch {
        uplink: create_link(14.0),
        nodes: (first..first + 6).collect(),
        buffer_ms: 3.0,
        ..Switch::default()
    };
    let site = Site {
        node_links: vec![create_link(14.0); 40],
        switches: [1, 7, 13].map(create_desk).into(),
        ..Site::default()
    };
    // The bound is 19 s. With one upload window for all zones, the last desk needs 28 s.
    for (node, fetch) in simulate_site(site, 26.5).fetches {
        assert!(fetch.completion_s.is_some(), "node={node}");
    }
}

#[test]
fn fast_fetchers_finish_early_and_the_slow_ones_keep_their_rate() {
    let is_fast = |node: usize| node.is_multiple_of(10);
    let node_links = (0..31).map(|node| create_link(if is_fast(node) { 10.0 } else { 1.0 })).collect();
    // The bounds are 27 and 270 s.
    let report = simulate_site(Site { node_links, ..Site::default() }, 40.0);
    for (node, fetch) in report.fetches {
        assert!(if is_fast(node) { fetch.completion_s.is_some() } else { fetch.progress_s.len() >= 2 }, "node={node}");
    }
}

#[test]
fn devices_behind_firewalls_supply_the_others() {
    let sites = vec![Site { node_links: vec![create_link(6.0); 12], ..Site::default() }];
    let arrivals_s = (1..12).map(|node| (node, 0.0)).collect();
    let shares = vec![Share { size_bytes: 16_000_000, arrivals_s, ..Share::default() }];
    let plan =
        Plan { seed: 1, timeout_s: 400.0, sites, shares, firewalled_nodes: (6..12).collect(), ..Plan::default() };
    let report = simulate_plan(&plan).unwrap().shares.remove(0);
    assert!(report.fetches.values().all(|fetch| fetch.completion_s.is_some()));
    let count_pieces = |is_sender_firewalled: bool| -> u32 {
        let counts = report.piece_counts.iter().filter(|(from, to, _)| *to < 6 && (*from >= 6) == is_sender_firewalled);
        counts.map(|(_, _, count)| count).sum()
    };
    assert!(count_pieces(true) > 3 * count_pieces(false), "{} and {}", count_pieces(true), count_pieces(false));
}

#[test]
fn members_of_a_shared_medium_upload_little() {
    let cell =
        Switch { uplink: create_link(9.0), nodes: vec![11, 12, 13], is_shared_medium: true, ..Switch::default() };
    let site = Site { node_links: vec![create_link(6.0); 14], switches: vec![cell], ..Site::default() };
    let report = simulate_seed(site, 3, 400.0);
    assert!(report.fetches.values().all(|fetch| fetch.completion_s.is_some()));
    let upload_count: u32 = (11..14).map(|node| report.fetches[&node].uploaded_count).sum();
    assert!(2 * upload_count < report.piece_count, "upload_count={upload_count}");
}

#[test]
fn relays_supply_several_stripes_to_devices_behind_firewalls() {
    let sites = vec![Site { node_links: vec![create_link(6.0); 12], ..Site::default() }];
    let (relays, firewalled_nodes) = (3..6, (6..12).collect());
    let arrivals_s = (1..12).filter(|node| !relays.contains(node)).map(|node| (node, 0.0)).collect();
    let shares = vec![Share { size_bytes: 16_000_000, arrivals_s, ..Share::default() }];
    let plan = Plan { seed: 1, timeout_s: 400.0, sites, shares, firewalled_nodes, ..Plan::default() };
    let report = simulate_plan(&plan).unwrap().shares.remove(0);
    assert!(report.fetches.values().all(|fetch| fetch.completion_s.is_some()));
    let uploads = report.piece_counts.iter().filter(|(from, to, _)| relays.contains(from) && *to >= 6);
    let copy_count = f64::from(uploads.map(|(_, _, count)| count).sum::<u32>()) / f64::from(report.piece_count);
    // Three stripes for six devices are 2.25 copies.
    assert!(copy_count > 2.25, "copy_count={copy_count}");
}

#[test]
fn machines_on_a_vpn_do_not_depend_on_each_others_uplinks() {
    let studio = Site { node_links: vec![create_link(100.0); 16], delay_ms: 20.0, ..Site::default() };
    let home_link = LinkRates { up_mbit_s: 10.0, down_mbit_s: 50.0 };
    let homes = Site { node_links: vec![home_link; 6], delay_ms: 10.0, ..Site::default() };
    let arrivals_s = (1..22).map(|node| (node, 0.0)).collect();
    let shares = vec![Share { size_bytes: 200_000_000, arrivals_s, replica: Some(1), ..Share::default() }];
    let site_labels = (16..22).map(|node| (node, 0)).collect();
    // The bound of the homes is 33 s, and their uplinks would need 140 s.
    let plan = Plan { seed: 1, timeout_s: 80.0, sites: vec![studio, homes], site_labels, shares, ..Plan::default() };
    let report = simulate_plan(&plan).unwrap().shares.remove(0);
    let completions_s = Vec::from_iter(report.fetches.values().map(|fetch| fetch.completion_s));
    assert!(completions_s.iter().all(Option::is_some), "{completions_s:?}");
}
