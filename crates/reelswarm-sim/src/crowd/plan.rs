//! The input and the output of one simulated crowd. `bench/simulate.py` writes the one and reads the other.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct LinkRates {
    pub up_mbit_s: f64,
    pub down_mbit_s: f64,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Site {
    pub wan: LinkRates,
    pub node_links: Vec<LinkRates>,
    /// Of each direction of the link between the site and the core.
    pub delay_ms: f64,
}

/// Nodes are numbered through all sites in order. Times are seconds after the `share` command.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct CrowdPlan {
    pub seed: u64,
    pub size_bytes: u64,
    pub timeout_s: f64,
    pub sites: Vec<Site>,
    pub sharer: usize,
    pub fetchers: Vec<usize>,
    /// A fetcher without an entry arrives at 0.
    pub arrivals_s: BTreeMap<usize, f64>,
    /// (node, start, duration).
    pub sleeps: Vec<(usize, f64, f64)>,
    /// This many random fetchers are killed at `kill_at_s`.
    pub kill_count: usize,
    pub kill_at_s: f64,
}

#[derive(Debug, PartialEq, Serialize)]
pub struct CrowdResult {
    /// By fetcher, without the killed ones. `None` if the fetch was incomplete at the timeout.
    pub completions_s: BTreeMap<usize, Option<f64>>,
    /// When the sharer had written every piece to a socket once.
    pub source_finish_s: f64,
    pub sharer_copies: f64,
    pub max_wan_copies: f64,
    /// Mean bytes into a fetcher, headers included, over the file size.
    pub fetcher_down_copies: f64,
    pub declines_per_piece: f64,
    pub duplicates_per_piece: f64,
    pub drops_per_piece: f64,
}
