//! The parameters and the result of one simulated crowd.

use serde::Serialize;

/// The defaults are the testbed's scale `small`.
#[derive(Clone, Debug, clap::Parser)]
pub struct CrowdScenario {
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    #[arg(long, default_value_t = 36)]
    pub node_count: usize,
    #[arg(long, default_value_t = 30)]
    pub fetcher_count: usize,
    #[arg(long, default_value_t = 6)]
    pub site_count: usize,
    #[arg(long, default_value_t = 16)]
    pub size_mb: u64,
    #[arg(long, default_value_t = 6.0)]
    pub node_mbit_s: f64,
    #[arg(long, default_value_t = 12.0)]
    pub wan_mbit_s: f64,
    /// Round-trip time between sites.
    #[arg(long, default_value_t = 0)]
    pub wan_round_trip_ms: u64,
    /// The fetchers start at random times within this many seconds.
    #[arg(long, default_value_t = 0.2)]
    pub arrival_spread_s: f64,
    /// The fraction of the fetchers whose uplink has a tenth of the rate.
    #[arg(long, default_value_t = 0.0)]
    pub laptop_fraction: f64,
    /// The fraction of the fetchers with a tenth of the rate in both directions.
    #[arg(long, default_value_t = 0.0)]
    pub slow_fraction: f64,
    /// The fraction of the fetchers with three times the rate in both directions.
    #[arg(long, default_value_t = 0.0)]
    pub fast_fraction: f64,
    /// Limits one site, not the sharer's, to a fifth of the node rate.
    #[arg(long)]
    pub slow_site: bool,
    /// The fraction of the fetchers that freeze for good halfway through the bound.
    #[arg(long, default_value_t = 0.0)]
    pub frozen_fraction: f64,
}

/// Ratios are against each fetcher's own bound: the slowest link between the sharer and it.
#[derive(Debug, Serialize)]
pub struct CrowdResult {
    pub incomplete_count: usize,
    pub bound_s: f32,
    pub p50_ratio: f32,
    pub p99_ratio: f32,
    pub max_ratio: f32,
    /// When the sharer had sent every piece once.
    pub source_ratio: f32,
    pub sharer_copies: f32,
    pub max_wan_copies: f32,
    /// Mean bytes into a fetcher, over the wire size of the file.
    pub overhead_ratio: f32,
    pub declines_per_piece: f32,
}
