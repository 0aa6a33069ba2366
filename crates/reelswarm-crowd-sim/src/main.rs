//! Reads a plan as JSON from standard input and prints the result as JSON. `python3 -m bench.simulate` runs it.
//!
//! An optional argument is the path of a file that holds the latest interim report.

use anyhow::Context;
use reelswarm_crowd_sim::report::Report;

fn main() -> anyhow::Result<()> {
    let plan = serde_json::from_reader(std::io::stdin().lock()).context("standard input is not a valid plan")?;
    let write_report = std::env::args().nth(1).map(|path| {
        move |report: &Report| {
            std::fs::write(&path, serde_json::to_vec(report)?).with_context(|| format!("cannot write {path}"))
        }
    });
    let report = reelswarm_crowd_sim::simulate_with_progress(&plan, write_report.as_ref().map(|write| write as _))?;
    println!("{}", serde_json::to_string(&report)?);
    Ok(())
}
