//! What this device has measured about the path to one peer, for all files together.

use std::time::Duration;

use foldhash::HashMap;
use reelswarm_crypto::DeviceId;

use super::delay::{DelayMeter, Timestamp};
use super::meter::{MovingAverage, RateMeter};
use super::window::{Route, Window};

/// Any longer latency includes queueing.
const MAX_ROUND_TRIP_SECONDS: f64 = 0.3;
/// A peer's credit is this many times what its rate needs at the usual latency plus `CREDIT_ROUND_TRIPS` round trips.
const CREDIT_GAIN: f64 = 1.3;
const CREDIT_ROUND_TRIPS: f64 = 2.0;

/// It is never iterated, so its random order cannot reach a simulation.
#[derive(Default)]
pub struct PeerLinks(HashMap<DeviceId, PeerLink>);

impl PeerLinks {
    pub fn get_link(&mut self, peer: DeviceId) -> &mut PeerLink {
        self.0.entry(peer).or_default()
    }

    /// After a disconnect, the peer may have another address and another clock. The driver disconnects idle peers.
    pub fn remove_link(&mut self, peer: DeviceId) {
        self.0.remove(&peer);
    }
}

#[derive(Default)]
pub struct PeerLink {
    /// The lowest latency of an answer or a claim.
    round_trip_seconds: Option<f64>,
    /// Of this device's offers.
    answer_latency: MovingAverage,
    inbound_delay: DelayMeter,
    /// The queueing delay that the peer last reported.
    outbound_delay_seconds: f64,
    /// The bytes that the peer claims.
    delivery_rate: RateMeter,
}

impl PeerLink {
    pub fn round_trip_seconds(&self) -> f64 {
        self.round_trip_seconds.unwrap_or(0.0)
    }

    pub fn answer_latency_seconds(&self) -> f64 {
        self.answer_latency.value()
    }

    /// Returns how long the message or piece that the peer sent at `send_time` waited in queues.
    pub fn record_arrival(&mut self, send_time: Timestamp, now: Duration) -> Duration {
        self.inbound_delay.add_sample(send_time, now)
    }

    pub fn record_outbound_delay(&mut self, delay_seconds: f64) {
        self.outbound_delay_seconds = delay_seconds;
    }

    pub fn record_round_trip(&mut self, latency_seconds: f64) {
        self.round_trip_seconds = Some(self.round_trip_seconds.unwrap_or(MAX_ROUND_TRIP_SECONDS).min(latency_seconds));
    }

    /// Returns the part of `latency_seconds` that the network explains. For the rest, the peer held the offer.
    pub fn record_answer(&mut self, latency_seconds: f64) -> f64 {
        self.record_round_trip(latency_seconds);
        self.answer_latency.add_sample(latency_seconds);
        let inbound_delay_seconds = f64::from(self.inbound_delay.queueing_ms) / 1e3;
        latency_seconds.min(self.round_trip_seconds() + self.outbound_delay_seconds + inbound_delay_seconds)
    }

    pub fn record_delivery(&mut self, piece_bytes: f64, now: Duration) {
        self.delivery_rate.add_amount(piece_bytes, now);
    }

    /// Returns how many offers and unwritten pieces one file may have, at least 1. This follows the peer's own rate, so a
    /// slow or frozen peer takes only a small part of any window. The window alone divides that rate among files.
    pub fn count_credited_pieces(&self, piece_bytes: f64, window: &Window, now: Duration) -> usize {
        let mut latency_seconds = window.get_usual_latency_seconds() + CREDIT_ROUND_TRIPS * self.round_trip_seconds();
        // Few neighbours are on a VPN or have a queue at their uplink, so the usual latency of a mesh does not cover them.
        if window.route() == Route::Mesh {
            let claim_delay_seconds = (f64::from(self.inbound_delay.queueing_ms) / 1e3).min(MAX_ROUND_TRIP_SECONDS);
            latency_seconds += CREDIT_ROUND_TRIPS * self.round_trip_seconds() + claim_delay_seconds;
        }
        let credit_bytes = window.compute_initial_bytes(piece_bytes)
            + CREDIT_GAIN * self.delivery_rate.get_rate(now) * latency_seconds;
        (credit_bytes / piece_bytes) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_credited_pieces(pieces_per_second: u32, round_trip_seconds: f64) -> usize {
        let (mut link, now) = (PeerLink::default(), Duration::from_secs(10));
        link.record_round_trip(round_trip_seconds);
        (1..=10 * pieces_per_second)
            .for_each(|index| link.record_delivery(1.0, Duration::from_secs(1) * index / pieces_per_second));
        link.count_credited_pieces(1.0, &Window::new(Route::Import), now)
    }

    #[test]
    fn credit_is_small_for_a_slow_peer_and_covers_the_path_of_a_fast_one() {
        assert!(count_credited_pieces(1, 0.001) <= 7);
        assert!(count_credited_pieces(500, 0.2) >= 200);
    }
}
