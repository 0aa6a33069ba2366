//! What a device and the allocator of its site tell each other. Rates are in bytes per second.

use serde::{Deserialize, Serialize};

use crate::swarm::message::SwarmId;
use crate::swarm::traffic_class::Demand;

/// Above the copies that a device serves at a time. Its further flows wait while their site has a limit.
pub const MAX_FLOW_COUNT: usize = 64;

/// A device's traffic with other sites in one direction.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkReport {
    /// Whether its traffic since the last report was delayed outside its own link, or `None` if that had no piece.
    pub is_delayed: Option<bool>,
    pub flows: Vec<FlowReport>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FlowReport {
    pub swarm_id: SwarmId,
    pub demand: Demand,
    pub size_bytes: u64,
    pub rate: u64,
    /// Whether it has waited for its granted rate since the last report.
    pub is_limited: bool,
}

/// The answer to a [`LinkReport`]: the rate of each flow. `None` is unlimited.
pub type LinkGrant = Vec<(SwarmId, Option<u64>)>;
