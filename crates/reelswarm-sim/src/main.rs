//! Command line of the simulators. Each subcommand prints one JSON document.

use std::process::ExitCode;

use clap::Parser;
use reelswarm_sim::{crowd, faults};

/// Seeded, deterministic simulations of reelswarm's production state machines.
#[derive(Parser)]
enum Subcommand {
    /// Simulates a flash crowd on links of limited bandwidth.
    Crowd(crowd::CrowdScenario),
    /// Runs random commands under random faults and checks the invariants. Exits with 1 on a violation.
    Faults(faults::FaultOptions),
}

fn print_report(report: &impl serde::Serialize) {
    println!("{}", serde_json::to_string(report).expect("a report has only string keys"));
}

fn main() -> ExitCode {
    match Subcommand::parse() {
        Subcommand::Crowd(scenario) => print_report(&crowd::simulate_crowd(scenario)),
        Subcommand::Faults(options) => {
            let report = faults::run_seeds(&options);
            print_report(&report);
            if !report.violations.is_empty() {
                return ExitCode::FAILURE;
            }
        }
    }
    ExitCode::SUCCESS
}
