//! Compares a fetcher's progress with that of its neighbours, to find whether its own link or disk keeps it behind.
//!
//! It looks only at how many pieces arrive and where they wait, so every cause counts alike: a slow link, a shared medium,
//! a configured limit, a slow disk or another transfer. `journal/outcome-in-long-transfers.md` has the measurements.

use std::time::Duration;

use super::Context;
use super::bottleneck::Bottleneck;
use super::delta::DeltaMode;
use super::exchange::Exchange;
use super::meter::MovingAverage;
use super::peer::Peer;
use super::piece_set::Stripes;
use super::profile::ZoneId;
use super::window::Route;

const SAMPLE_DURATION: Duration = Duration::from_millis(500);
/// The time constant of the rates.
const RATE_SECONDS: f64 = 2.0;
/// A fetcher is behind once it has received this much less than `MIN_RELATIVE_RATE` of its median neighbour's pieces. So
/// a large difference counts within two seconds, and a small one only if it lasts.
const MAX_DEFICIT_SECONDS: f64 = 1.0;
const MIN_DEFICIT_PIECES: f64 = 20.0;
pub const MIN_RELATIVE_RATE: f64 = 0.92;
/// A fetcher that uses more than this part of its window is offered enough.
const FULL_WINDOW_USAGE: f64 = 0.6;
/// A congested switch fills the window too. Its zone is usually found within this time of the first piece or of a move.
const ZONE_SEARCH_DURATION: Duration = Duration::from_secs(6);

#[derive(Default)]
pub struct PaceMeter {
    /// The start of the current sample, and the stored pieces at that time.
    sample_start: Option<(Duration, u32)>,
    /// In pieces per second.
    rate: f64,
    neighbour_rate: f64,
    deficit_pieces: f64,
    is_behind: bool,
    /// The fraction of recent ticks at which pieces waited at this device.
    saturation: MovingAverage,
    window_usage: MovingAverage,
    zone_search_end_time: Duration,
}

impl PaceMeter {
    /// In pieces per second.
    pub fn rate(&self) -> f64 {
        self.rate
    }

    pub fn window_usage(&self) -> f64 {
        self.window_usage.value()
    }

    pub fn is_window_full(&self) -> bool {
        self.window_usage() > FULL_WINDOW_USAGE
    }

    /// What was measured behind a congested switch says nothing about this device.
    pub fn restart_judgement(&mut self, now: Duration) {
        (self.deficit_pieces, self.is_behind, self.zone_search_end_time) = (0.0, false, now + ZONE_SEARCH_DURATION);
    }

    /// The gains are the pieces that this device and its median neighbour have stored in `seconds`.
    fn add_sample(&mut self, gain: u32, neighbour_gain: Option<u32>, seconds: f64) {
        let weight = (seconds / RATE_SECONDS).min(1.0);
        self.rate += weight * (f64::from(gain) / seconds - self.rate);
        let Some(neighbour_gain) = neighbour_gain.map(f64::from) else { return };
        self.neighbour_rate += weight * (neighbour_gain / seconds - self.neighbour_rate);
        let max_deficit = MIN_DEFICIT_PIECES.max(MAX_DEFICIT_SECONDS * self.neighbour_rate);
        let shortfall = MIN_RELATIVE_RATE * neighbour_gain - f64::from(gain);
        // A device that is merely starved has to import more, not less.
        if shortfall < 0.0 || self.is_behind || self.saturation.value() > 0.5 {
            self.deficit_pieces = (self.deficit_pieces + shortfall).clamp(0.0, max_deficit);
        }
        self.is_behind = self.deficit_pieces == max_deficit || (self.is_behind && self.deficit_pieces > 0.0);
    }
}

impl Exchange {
    /// Call it at each tick.
    pub fn update_pace(&mut self, context: &Context<'_>) {
        let now = context.now;
        let claim_count: usize = self.peers.iter().map(|peer| peer.claims.len()).sum();
        let window_size = context.downlink.compute_window_size(self.swarm_id, Route::Mesh, now);
        self.pace.window_usage.add_sample(claim_count as f64 / window_size as f64);
        // The progress of a reader, a relay or a device that copies from a base says nothing about its link.
        if !self.is_fetching() || self.is_relay() || self.is_selective() || self.delta_mode != DeltaMode::None {
            self.pace.sample_start = None;
            self.peers.update_peers(
                |peer| peer.backlog_stripes != Stripes::NONE,
                |peer| peer.backlog_stripes = Stripes::NONE,
            );
            (self.profile.is_behind, self.profile.spares_uplink, self.supply) = Default::default();
            return;
        }
        let stored_count = self.stored_pieces.len();
        if self.pace.sample_start.is_none() || stored_count == 0 {
            self.pace.restart_judgement(now);
        }
        let is_saturated = (self.pace.is_window_full() && now > self.pace.zone_search_end_time)
            || context.uplink.is_saturated(self.layout.piece_bytes() as f64, now)
            || self.bottleneck.get_bottleneck() == Bottleneck::Downlink
            || self.is_holding_back();
        self.pace.saturation.add_sample(is_saturated.into());

        let (start_time, start_count) = *self.pace.sample_start.get_or_insert((now, stored_count));
        if now < start_time + SAMPLE_DURATION {
            return;
        }
        self.pace.sample_start = Some((now, stored_count));
        let neighbour_gain = self.take_neighbour_gain();
        self.pace.add_sample(
            stored_count.saturating_sub(start_count),
            neighbour_gain,
            (now - start_time).as_secs_f64(),
        );
        self.profile.is_behind = self.pace.is_behind && !self.supplies_indirect_peers(context);
        let is_disk_limited = self.bottleneck.get_bottleneck() == Bottleneck::Disk;
        self.profile.spares_uplink =
            self.uplink_trial.update_state(self.profile.is_behind, is_disk_limited, self.pace.rate, now);
        self.update_supply(now);
        self.update_backlogs();
    }

    /// Returns whether this device itself leaves offers unanswered or declines them.
    pub fn is_holding_back(&self) -> bool {
        matches!(self.bottleneck.get_bottleneck(), Bottleneck::Disk | Bottleneck::OtherTransfer | Bottleneck::RateLimit)
    }

    /// Returns the pieces that the median neighbour has stored since the previous call, or `None` if no neighbour is a
    /// reference: once the others have finished, the slow ones would all seem to keep up.
    ///
    /// The uplink of a zone may slow all its members, so they compare only each other.
    fn take_neighbour_gain(&mut self) -> Option<u32> {
        let (mut gains, mut has_reference) = (Vec::new(), false);
        let has_zone = self.profile.zone != ZoneId::REST;
        self.peers.update_peers(Peer::is_mesh, |peer| {
            let previous_count = peer.sampled_count.take();
            if peer.is_open && peer.is_fetching() && !(has_zone && peer.is_in_other_zone) {
                peer.sampled_count = Some(peer.pieces.len());
                // A slower neighbour with fewer pieces has little to give, and announces seconds of gains at once.
                let is_trailing = peer.rate_order.is_lt() && peer.pieces.len() < self.stored_pieces.len();
                let gain = previous_count.map(|count| peer.pieces.len().saturating_sub(count));
                gains.extend(gain.map(|gain| if is_trailing { 0 } else { gain }));
                has_reference |= !peer.get_profile().spares_uplink;
            }
        });
        gains.sort_unstable();
        gains.get(gains.len() / 2).copied().filter(|_| has_reference)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of samples after which the state changes, beside a neighbour with 100 pieces in each.
    fn count_samples(meter: &mut PaceMeter, gain: u32) -> Option<usize> {
        let was_behind = meter.is_behind;
        (1..200).find(|_| {
            meter.add_sample(gain, Some(100), 0.5);
            meter.is_behind != was_behind
        })
    }

    #[test]
    fn saturated_fetcher_is_behind_the_sooner_the_slower_it_is() {
        for (gain, expected) in [(5, Some(3)), (50, Some(5)), (85, Some(29)), (95, None)] {
            let meter =
                &mut PaceMeter { saturation: MovingAverage::new(1.0), neighbour_rate: 200.0, ..Default::default() };
            assert_eq!(count_samples(meter, gain), expected, "gain={gain}");
            assert_eq!(count_samples(meter, 100), expected.map(|_| 25), "gain={gain}");
        }
    }

    #[test]
    fn starved_fetcher_is_not_behind() {
        assert_eq!(count_samples(&mut PaceMeter::default(), 5), None);
    }
}
