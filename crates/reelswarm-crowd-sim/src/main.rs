//! Reads a plan as JSON from standard input and prints the result as JSON. `python3 -m bench.simulate` runs it.

use anyhow::Context;

fn main() -> anyhow::Result<()> {
    let plan = serde_json::from_reader(std::io::stdin().lock()).context("standard input is not a valid plan")?;
    println!("{}", serde_json::to_string(&reelswarm_crowd_sim::simulate_plan(&plan)?)?);
    Ok(())
}
