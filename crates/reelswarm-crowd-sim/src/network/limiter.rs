//! The configured rate limits of the daemons in one site. They delay pieces, and never messages.

use std::collections::BTreeMap;
use std::sync::Arc;

use reelswarm_proto::swarm::PieceHeader;

use crate::group::Group;
use crate::plan::{Plan, RateLimits, to_seconds_per_byte};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    Send,
    Receive,
}

pub struct DelayedPiece {
    pub node: usize,
    pub peer: usize,
    pub direction: Direction,
    pub frame_bytes: usize,
    pub header: Box<PieceHeader>,
}

struct Budgets {
    limits: RateLimits,
    /// When the pieces so far have used their budget, by whether the peer is in the same site, and by direction.
    end_times_s: [[f64; 2]; 2],
}

pub struct Limiter {
    group: Arc<Group>,
    /// By node.
    budgets: BTreeMap<usize, Budgets>,
}

impl Limiter {
    pub fn new(plan: &Plan, group: &Arc<Group>) -> Self {
        let budgets =
            plan.rate_limits.iter().map(|(node, &limits)| (*node, Budgets { limits, end_times_s: [[0.0; 2]; 2] }));
        Self { group: group.clone(), budgets: budgets.collect() }
    }

    /// Returns the time at which `piece` may pass, or `None` if no limit applies.
    pub fn charge_piece(&mut self, piece: &DelayedPiece, now_s: f64) -> Option<f64> {
        let Budgets { limits, end_times_s } = self.budgets.get_mut(&piece.node)?;
        let is_same_site = self.group.has_same_label(piece.node, piece.peer);
        let seconds_per_byte = to_seconds_per_byte(if is_same_site { limits.lan_mbit_s } else { limits.wan_mbit_s });
        let end_s = &mut end_times_s[usize::from(is_same_site)][piece.direction as usize];
        *end_s = end_s.max(now_s) + piece.frame_bytes as f64 * seconds_per_byte;
        (seconds_per_byte > 0.0).then_some(*end_s)
    }
}
