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
mod viewer;

use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rayon::ThreadPoolBuilder;
use rayon::prelude::*;

use self::group::Group;
use self::plan::Plan;
use self::report::Report;
use self::site::SiteSimulation;

/// The simulated time between two interim reports.
const INTERIM_REPORT_INTERVAL: Duration = Duration::from_secs(10);
/// The largest site of a studio has more than a sixth of its events, so further threads would only wait for it.
const MAX_THREAD_COUNT: usize = 6;

pub type ProgressHandler = dyn Fn(&Report) -> anyhow::Result<()>;

pub fn simulate_plan(plan: &Plan) -> anyhow::Result<Report> {
    simulate_with_progress(plan, None)
}

/// A studio of full size runs for an hour or more, so `handle_progress` receives the report so far.
pub fn simulate_with_progress(plan: &Plan, handle_progress: Option<&ProgressHandler>) -> anyhow::Result<Report> {
    plan.check_values()?;
    let rng = &mut StdRng::seed_from_u64(plan.seed);
    let group = Arc::new(Group::new(plan, rng)?);
    let mut sites = Vec::from_iter((0..plan.sites.len()).map(|index| SiteSimulation::new(plan, &group, index, rng)));
    let pool = plan.uses_threads.then(|| ThreadPoolBuilder::new().num_threads(MAX_THREAD_COUNT).build()).transpose()?;
    let step = to_duration(plan.compute_min_site_delay_s());
    let (mut end_time, mut report_time) = (Duration::ZERO, INTERIM_REPORT_INTERVAL);
    while end_time < to_duration(plan.timeout_s) && !sites.iter().all(SiteSimulation::is_finished) {
        end_time = sites.iter().map(SiteSimulation::get_next_time).min().expect("a site is unfinished") + step;
        if let Some(pool) = &pool {
            pool.install(|| sites.par_iter_mut().with_max_len(1).for_each(|site| site.run_until(end_time)));
        } else {
            sites.iter_mut().for_each(|site| site.run_until(end_time));
        }
        for index in 0..sites.len() {
            sites[index].publish_holders();
            for (destination_index, packet) in std::mem::take(&mut sites[index].network.router.outbound_packets) {
                sites[destination_index].network.router.accept_packet(packet);
            }
        }
        if let Some(handle_progress) = handle_progress.filter(|_| end_time >= report_time) {
            report_time = end_time + INTERIM_REPORT_INTERVAL;
            handle_progress(&create_report(&group, &sites, end_time))?;
        }
    }
    Ok(create_report(&group, &sites, end_time))
}

fn create_report(group: &Group, sites: &[SiteSimulation], end_time: Duration) -> Report {
    let mut report = Report { end_s: end_time.as_secs_f64(), ..Report::new(group) };
    sites.iter().for_each(|site| site.add_to_report(&mut report));
    report
}

/// The model computes in seconds. `Duration::from_secs_f64` is several times slower than this.
fn to_duration(time_s: f64) -> Duration {
    Duration::from_nanos((time_s * 1e9) as u64)
}
