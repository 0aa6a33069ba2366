use clap::Parser;

use super::*;

fn simulate(arguments: &str) -> CrowdResult {
    simulate_crowd(CrowdScenario::parse_from(format!("crowd --size-mb 8 {arguments}").split_whitespace()))
}

#[test]
fn each_piece_leaves_the_sharer_and_enters_each_site_about_once() {
    let result = simulate("");
    assert_eq!(result.incomplete_count, 0);
    assert!(result.sharer_copies < 1.2 && result.max_wan_copies < 1.2, "{result:?}");
}

#[test]
fn survivors_finish_when_half_of_the_fetchers_freeze() {
    for seed in 0..3 {
        let result =
            simulate(&format!("--seed {seed} --frozen-fraction 0.5 --laptop-fraction 0.2 --arrival-spread-s 4"));
        assert_eq!(result.incomplete_count, 0, "seed={seed}");
    }
}

#[test]
fn a_seed_determines_the_result() {
    assert_eq!(format!("{:?}", simulate("--fetcher-count 10")), format!("{:?}", simulate("--fetcher-count 10")));
}
