//! Command line of the simulators. Each subcommand prints one JSON document.

use std::process::ExitCode;

use clap::Parser;
use reelswarm_sim::{cluster, faults, flood, large_group, reference, year};

/// Seeded, deterministic simulations of reelswarm's production state machines.
#[derive(Parser)]
enum Subcommand {
    /// Runs random commands under random faults and checks the invariants. Exits with 1 on a violation.
    Faults(cluster::SeedOptions),
    /// Floods a test group of real daemons with valid entries of one of its devices. `python3 -m bench.flood` runs it.
    Flood(flood::FloodOptions),
    /// Checks the promises of the log and measures its traffic with 10,000 devices. Exits with 1 on a violation.
    LargeGroup(large_group::LargeGroupOptions),
    /// Generates the reference index, and writes the data directories `current`, `week-old` and `empty`.
    Reference(reference::DirectoryOptions),
    /// Verifies and folds every entry of the reference index's history, as a joiner would without compaction.
    Replay(reference::ReferenceConfig),
    /// Runs a year of ordinary use with default settings, and checks that no file or removal is lost. Exits with 1 on a violation.
    Year(year::YearOptions),
}

fn print_report(report: &impl serde::Serialize) {
    println!("{}", serde_json::to_string(report).expect("a report has only string keys"));
}

fn main() -> anyhow::Result<ExitCode> {
    match Subcommand::parse() {
        Subcommand::Flood(options) => print_report(&flood::run_flood(options)?),
        Subcommand::LargeGroup(options) => print_report(&large_group::simulate_large_group(&options)?),
        Subcommand::Reference(options) => print_report(&reference::write_directories(options)?),
        Subcommand::Replay(config) => print_report(&reference::replay_history(&config)?),
        Subcommand::Year(options) => {
            let report = year::run_seeds(&options);
            print_report(&report);
            if !report.violations.is_empty() {
                return Ok(ExitCode::FAILURE);
            }
        }
        Subcommand::Faults(options) => {
            let report = faults::run_seeds(&options);
            print_report(&report);
            if !report.violations.is_empty() {
                return Ok(ExitCode::FAILURE);
            }
        }
    }
    Ok(ExitCode::SUCCESS)
}
