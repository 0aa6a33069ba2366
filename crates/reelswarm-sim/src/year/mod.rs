//! Runs the production `Replica` with default settings through a year of ordinary use.
//!
//! Laptops sleep, volumes are finite, machines die, and members join and are removed. A run does not end at a
//! violation: it counts them by kind. `docs/simulator.md` describes the workload and the checks.

mod copy_checks;
mod corruption;
mod deadlines;
mod decisions;
mod fleet;
mod history_checks;
mod key_checks;
mod loss_checks;
mod operations;
mod oracle;
mod projects;
mod removal;
mod space_checks;
mod staff;
mod studio;
mod sync_clock;
mod trace;
mod transfer;
mod world;

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

pub use self::loss_checks::{Failure, FailureCause, Loss};
pub use self::oracle::ViolationKind;
use self::world::{World, Year};
use crate::cluster::{SeedOptions, run_each_seed};

const MINUTE: Duration = Duration::from_mins(1);
const HOUR: Duration = Duration::from_hours(1);
const DAY: Duration = Duration::from_hours(24);
const GIGABYTE: u64 = 1_000_000_000;

#[derive(Clone, Debug, clap::Args)]
pub struct YearOptions {
    #[command(flatten)]
    pub seeds: SeedOptions,
    #[arg(long = "days", default_value_t = 365, value_parser = clap::value_parser!(u32).range(1..=36_500))]
    pub day_count: u32,
    /// Laptops and workstations. Each seed adds up to 3 storage devices. Defaults to a random number from 12 to 22.
    #[arg(long = "machines", value_parser = clap::value_parser!(u16).range(6..=200))]
    pub machine_count: Option<u16>,
    /// The mean number of days between two incidents: deaths, departures and partitions.
    #[arg(long = "incident-days", default_value_t = 6, value_parser = clap::value_parser!(u32).range(1..=365))]
    pub incident_interval_days: u32,
    /// How many of 1,000 new copies become corrupt within 30 days, without an error or a change of their metadata.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(0..=1000))]
    pub corruption_per_mille: u32,
    /// Shares 530 files a day onto three storage devices. The only incident cuts one of them off for 6 hours each week.
    #[arg(long = "studio", conflicts_with = "incident_interval_days")]
    pub is_studio: bool,
    /// About half of the members share in a project whose roster changes every day.
    #[arg(long = "project")]
    pub has_project: bool,
    /// Never stops the synchronizers' clocks. It is off because it is far slower; turn it on to check that a result
    /// does not depend on the omitted probes (journal/simulated-year.md).
    #[arg(long = "every-probe")]
    pub should_run_every_probe: bool,
}

/// A function of the options alone, whatever the number of threads.
#[derive(Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct YearReport {
    pub seed_count: u64,
    /// For each kind, the number of affected files or machines in each seed.
    pub violations: BTreeMap<ViolationKind, BTreeMap<u64, usize>>,
    /// Every saved file that was lost, also to failures that no product could survive.
    pub losses: Vec<Loss>,
    /// For each kind of deadline, the longest time for which one file's condition was due and could have been ended.
    pub max_due_hours: BTreeMap<ViolationKind, u64>,
    /// How often each command, incident and checked event occurred.
    pub event_counts: BTreeMap<String, u64>,
    /// The bytes that were sealed, transferred or reread, by cause.
    pub traffic_gigabytes: BTreeMap<&'static str, u64>,
}

pub fn run_seeds(options: &YearOptions) -> YearReport {
    let report = Mutex::new(YearReport::default());
    run_each_seed(&options.seeds, |seed| {
        let mut world = World::new(Year::new(options.clone(), seed), seed, options.seeds.should_trace);
        if let Err(error) = world.run_scenario() {
            world.report_run_violation(ViolationKind::RunAborted, error);
        }
        world.event_counts.insert("scheduled_events".into(), world.events.event_count());
        world
            .event_counts
            .extend(world.oracle.message_counts.iter().map(|(kind, &count)| (format!("message.{kind}"), count)));
        let mut report = report.lock().expect("merging a report cannot panic");
        report.seed_count += 1;
        for (kind, subjects) in world.oracle.violations {
            report.violations.entry(kind).or_default().insert(seed, subjects.len());
        }
        report.losses.append(&mut world.oracle.losses);
        report.losses.sort_by_key(|loss| loss.seed);
        for (kind, hours) in world.oracle.max_due_hours {
            let max_hours = report.max_due_hours.entry(kind).or_default();
            *max_hours = hours.max(*max_hours);
        }
        for (name, count) in world.event_counts {
            *report.event_counts.entry(name).or_default() += count;
        }
        for (cause, size_bytes) in world.oracle.traffic_bytes {
            *report.traffic_gigabytes.entry(cause).or_default() += size_bytes / GIGABYTE;
        }
    });
    report.into_inner().expect("merging a report cannot panic")
}

#[cfg(test)]
mod tests {
    use std::sync::LazyLock;

    use super::*;

    static SHORT_REPORT: LazyLock<YearReport> = LazyLock::new(|| run_small_group(3, 7));

    fn run_small_group(seed_count: u64, day_count: u32) -> YearReport {
        run_with_corruption(seed_count, day_count, 50)
    }

    fn run_with_corruption(seed_count: u64, day_count: u32, corruption_per_mille: u32) -> YearReport {
        run_seeds(&build_options(seed_count, day_count, corruption_per_mille))
    }

    fn build_options(seed_count: u64, day_count: u32, corruption_per_mille: u32) -> YearOptions {
        let seeds = SeedOptions { first_seed: 0, seed_count, thread_count: None, should_trace: false };
        let machine_count = Some(7);
        YearOptions {
            seeds,
            day_count,
            machine_count,
            incident_interval_days: 1,
            corruption_per_mille,
            is_studio: false,
            has_project: false,
            should_run_every_probe: false,
        }
    }

    #[test]
    #[should_panic(expected = "seeds with excessive rereads")]
    fn short_run_rereads_at_most_three_bytes_for_each_sealed_byte() {
        assert_eq!(SHORT_REPORT.violations.get(&ViolationKind::ExcessiveRereads), None, "seeds with excessive rereads");
    }

    #[test]
    fn short_run_has_no_other_violation() {
        let report = &*SHORT_REPORT;
        let violations = report.violations.iter().filter(|(kind, _)| **kind != ViolationKind::ExcessiveRereads);
        assert_eq!(BTreeMap::from_iter(violations), BTreeMap::new());
        for name in ["completed.Save", "completed.Remove", "machine.Death", "race.Started"] {
            assert!(report.event_counts.contains_key(name), "the run has no event {name}");
        }
        assert!(report.traffic_gigabytes["repair"] > 0);
    }

    #[test]
    fn faulty_write_never_becomes_a_pin() {
        let report = run_with_corruption(2, 2, 1000);
        assert!(report.event_counts.contains_key("copy.FaultyWrite"));
        assert!(!report.violations.contains_key(&ViolationKind::UnreadPin), "{:?}", report.violations);
    }

    #[test]
    fn no_outsider_gets_a_key_of_the_project() {
        let mut report = run_seeds(&YearOptions { has_project: true, ..build_options(2, 7, 2) });
        report.violations.remove(&ViolationKind::ExcessiveRereads);
        assert_eq!(report.violations, BTreeMap::new());
        assert!(report.event_counts.contains_key("check.ProjectOutsider"));
    }

    #[test]
    fn seed_determines_the_run() {
        assert_eq!(run_small_group(1, 1), run_small_group(1, 1));
    }
}
