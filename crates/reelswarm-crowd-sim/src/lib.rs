//! Simulates shares and their crowds: the production `Swarm` on every node, over a model of TCP, links and disks.
//!
//! Invariant: a plan determines its report, with or without threads. Each site has its own event queue. Sites affect
//! each other only through packets, so all can advance independently for the shortest delay between two of them.

mod daemon;
mod disk;
mod group;
mod network;
pub mod plan;
pub mod report;
pub mod schedule;
mod site;

use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;

use self::group::Group;
use self::plan::Plan;
use self::report::Report;
use self::site::SiteSimulation;

pub fn simulate_plan(plan: &Plan) -> anyhow::Result<Report> {
    plan.check_values()?;
    let rng = &mut StdRng::seed_from_u64(plan.seed);
    let group = Arc::new(Group::new(plan, rng)?);
    let mut sites = Vec::from_iter((0..plan.sites.len()).map(|index| SiteSimulation::new(plan, &group, index, rng)));
    let step = to_duration(plan.compute_min_site_delay_s());
    let mut end_time = Duration::ZERO;
    while end_time < to_duration(plan.timeout_s) && !sites.iter().all(SiteSimulation::is_finished) {
        end_time = sites.iter().map(SiteSimulation::get_next_time).min().expect("a site is unfinished") + step;
        if plan.uses_threads {
            std::thread::scope(|scope| sites.iter_mut().for_each(|site| _ = scope.spawn(|| site.run_until(end_time))));
        } else {
            sites.iter_mut().for_each(|site| site.run_until(end_time));
        }
        for index in 0..sites.len() {
            sites[index].publish_holders();
            for (destination_index, packet) in std::mem::take(&mut sites[index].network.router.outbound_packets) {
                sites[destination_index].network.router.accept_packet(packet);
            }
        }
    }
    let mut report = Report::new(&group);
    sites.iter().for_each(|site| site.add_to_report(&mut report));
    Ok(report)
}

/// The model computes in seconds. `Duration::from_secs_f64` is several times slower than this.
fn to_duration(time_s: f64) -> Duration {
    Duration::from_nanos((time_s * 1e9) as u64)
}
