//! Runs the production `Replica` and `Swarm` of a small group under random commands and faults.
//!
//! A seed determines the whole run: the group, the enabled kinds of faults, and every delay. Safety is checked after
//! each event. Then all faults are healed, and convergence and repair are checked. `docs/simulator.md` lists the checks.

mod driver;
mod final_checks;
mod forgery;
mod injection;
mod machine;
mod network;
mod oracle;
mod transfer;
mod workload;
mod world;

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::Mutex;
use std::thread;

use self::world::World;

#[derive(Clone, Debug, clap::Args)]
pub struct FaultOptions {
    #[arg(long, default_value_t = 0)]
    pub first_seed: u64,
    /// The number of consecutive seeds to run.
    #[arg(long = "seeds", default_value_t = 100)]
    pub seed_count: u64,
    /// Seeds that run in parallel. Defaults to the number of cores.
    #[arg(long = "threads")]
    pub thread_count: Option<NonZeroUsize>,
    /// Prints commands, faults, durability messages and state changes to stderr.
    #[arg(long = "trace")]
    pub should_trace: bool,
}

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

/// Describes a violated invariant.
type CheckResult = Result<(), String>;

/// Returns a violation with the formatted message unless the condition holds.
macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err(format!($($message)+));
        }
    };
}
use require;

pub fn run_seeds(options: &FaultOptions) -> FaultReport {
    let seeds = Mutex::new(options.first_seed..options.first_seed.saturating_add(options.seed_count));
    let take_seed = || seeds.lock().expect("taking a seed cannot panic").next();
    let report = Mutex::new(FaultReport::default());
    let thread_count = options.thread_count.or(thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get);
    thread::scope(|scope| {
        for _ in 0..thread_count {
            scope.spawn(|| {
                while let Some(seed) = take_seed() {
                    let report = &report;
                    // The thread's name puts the seed into the message of a failed assertion in the product.
                    let builder = thread::Builder::new().name(format!("seed {seed}"));
                    let handle = builder.spawn_scoped(scope, move || run_seed(seed, options.should_trace, report));
                    handle.expect("a thread can be started").join().expect("the product panicked");
                }
            });
        }
    });
    report.into_inner().expect("merging a report cannot panic")
}

fn run_seed(seed: u64, should_trace: bool, report: &Mutex<FaultReport>) {
    let mut world = World::new(seed, should_trace);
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
        run_seeds(&FaultOptions { first_seed: 0, seed_count, thread_count: None, should_trace: false })
    }

    #[test]
    fn short_run_violates_no_invariant() {
        let report = run_first_seeds(12);
        assert_eq!(report.violations, BTreeMap::new());
        for name in ["check.Saved", "check.Receipt", "check.PinReleased", "fault.Crash", "fault.Partition"] {
            assert!(report.event_counts.contains_key(name), "the run has no event {name}");
        }
    }

    #[test]
    fn seed_determines_the_run() {
        assert_eq!(run_first_seeds(2), run_first_seeds(2));
    }
}
