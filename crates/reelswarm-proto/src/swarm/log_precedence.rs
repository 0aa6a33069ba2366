//! Pauses transfers while the log has a backlog and their queues would delay it.

use super::Context;
use super::exchange::Exchange;
use super::traffic_class::TrafficClass;

/// Catching up takes about 30 trips through the queues of a link, so shorter queues cost it under 3 s.
const MAX_HARMLESS_DELAY_SECONDS: f64 = 0.1;

impl Exchange {
    /// Must be called at every tick. A transfer that has begun to yield continues to, since its queues then drain.
    pub fn update_yielding(&mut self, context: &Context<'_>) {
        let piece_bytes = self.layout.piece_bytes() as f64;
        let is_playback = |class| class == TrafficClass::Playback;
        self.is_yielding = context.directory.has_log_backlog()
            && !(self.is_fetching() && is_playback(self.demand.class))
            && !self.peers.iter().any(|peer| is_playback(peer.interest.demand.class))
            && (self.is_yielding
                || [&context.uplink, &context.downlink]
                    .iter()
                    .all(|link| link.estimate_delay_seconds(piece_bytes, context.now) > MAX_HARMLESS_DELAY_SECONDS));
    }
}
