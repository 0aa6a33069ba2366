//! Runs the production `Replica` and `Swarm` of a small group under random commands and faults.
//!
//! A seed determines the whole run: the group, the enabled kinds of faults, and every delay. Safety is checked after
//! each event. Then all faults are healed, and convergence and repair are checked. `docs/simulator.md` lists the checks.

mod discards;
mod final_checks;
mod forgery;
mod injection;
mod leavers;
mod oracle;
mod projects;
mod transfer;
mod versions;
mod workload;
mod world;

use std::collections::BTreeMap;
use std::sync::Mutex;

use self::world::{Faults, World};
use crate::cluster::{CheckResult, SeedOptions, require, run_each_seed};

/// A function of the seeds alone, whatever the number of threads.
#[derive(Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct FaultReport {
    pub seed_count: u64,
    /// The first violation of each failed seed.
    pub violations: BTreeMap<u64, String>,
    /// The longest simulated time from the healing of all faults to equal logs.
    pub max_convergence_milliseconds: u128,
    /// How often each command, fault and checked event occurred.
    pub event_counts: BTreeMap<String, u64>,
}

pub fn run_seeds(options: &SeedOptions) -> FaultReport {
    let report = Mutex::new(FaultReport::default());
    run_each_seed(options, |seed| run_seed(seed, options.should_trace, &report));
    report.into_inner().expect("merging a report cannot panic")
}

fn run_seed(seed: u64, should_trace: bool, report: &Mutex<FaultReport>) {
    let mut world = World::new(Faults, seed, should_trace);
    let result = world.run_scenario();
    let mut report = report.lock().expect("merging a report cannot panic");
    report.seed_count += 1;
    report.max_convergence_milliseconds = report.max_convergence_milliseconds.max(world.convergence_time.as_millis());
    for (name, count) in world.event_counts {
        *report.event_counts.entry(name).or_default() += count;
    }
    if let Err(violation) = result {
        let violation = format!("seed {seed} at {:.3?}: {violation}", world.now);
        // Printed at once, because a panic in a later seed aborts a release build.
        eprintln!("{violation}\n  reproduce: reelswarm-sim faults --first-seed {seed} --seeds 1 --trace");
        report.violations.insert(seed, violation);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run_first_seeds(seed_count: u64) -> FaultReport {
        run_seeds(&SeedOptions { first_seed: 0, seed_count, thread_count: None, should_trace: false })
    }

    #[test]
    fn short_run_violates_no_invariant() {
        let report = run_first_seeds(12);
        assert_eq!(report.violations, BTreeMap::new());
        for name in [
            "check.Saved",
            "check.Receipt",
            "check.ProjectOutsider",
            "check.PinReleased",
            "completed.ShareVersion",
            "fault.Crash",
            "fault.Partition",
        ] {
            assert!(report.event_counts.contains_key(name), "the run has no event {name}");
        }
    }

    #[test]
    fn seed_determines_the_run() {
        assert_eq!(run_first_seeds(2), run_first_seeds(2));
    }
}
