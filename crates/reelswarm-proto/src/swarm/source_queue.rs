//! The pieces that a source has in flight to a crowd.
//!
//! An upload slot is free once the transport takes its piece, so dozens of importers queue seconds of pieces at the source.
//! They confirm each one, which tells the source when a duplicate would only compete with its own first copy.
//! `journal/source-flight-limit.md` has the measurements.

use std::collections::VecDeque;
use std::time::Duration;

use reelswarm_crypto::DeviceId;

use super::meter::RateMeter;
use super::sent_pieces::MIN_CROWD_EXPONENT;
use super::traffic_class::Demand;

/// A piece without a confirmation is forgotten after this time.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);
/// The uplink drains this many pieces in about the time in which an offer becomes a piece.
const MAX_IDLE_COUNT: usize = 10;
/// The uplink counts as busy for this long after it had a queue, which losses empty again and again.
const BUSY_DURATION: Duration = Duration::from_secs(1);
/// Below this fraction of the peak rate, the pieces wait for something else than the uplink, such as frozen importers.
const MIN_RATE_FRACTION: f64 = 0.5;

struct UnconfirmedPiece {
    receiver: DeviceId,
    send_time: Duration,
    is_first_copy: bool,
}

#[derive(Default)]
pub struct SourceQueue {
    /// In the order in which they were sent.
    pieces: VecDeque<UnconfirmedPiece>,
    /// In pieces per second.
    confirmation_rate: RateMeter,
    busy_end_time: Duration,
}

/// Returns whether a fetcher with `demand` confirms each piece of a source at once. Few importers queue little.
pub fn confirms_pieces(demand: Demand) -> bool {
    demand.crowd_exponent >= MIN_CROWD_EXPONENT
}

impl SourceQueue {
    pub fn record_upload(&mut self, receiver: DeviceId, is_first_copy: bool, now: Duration) {
        self.pieces.push_back(UnconfirmedPiece { receiver, send_time: now, is_first_copy });
    }

    /// A confirmation names no piece, so it counts for the oldest one of `receiver`.
    pub fn record_confirmation(&mut self, receiver: DeviceId, now: Duration) {
        if let Some(index) = self.pieces.iter().position(|piece| piece.receiver == receiver) {
            self.pieces.remove(index);
            self.confirmation_rate.add_amount(1.0, now);
        }
    }

    /// `has_queue` is whether this file causes a queue on the device's uplink.
    pub fn handle_tick(&mut self, has_queue: bool, now: Duration) {
        while self.pieces.pop_front_if(|piece| now > piece.send_time + CONFIRMATION_TIMEOUT).is_some() {}
        if has_queue {
            self.busy_end_time = now + BUSY_DURATION;
        }
    }

    pub fn count_pieces_since(&self, send_time: Duration) -> usize {
        self.pieces.len() - self.pieces.partition_point(|piece| piece.send_time < send_time)
    }

    /// In pieces per second.
    pub fn get_confirmation_rate(&self, now: Duration) -> f64 {
        self.confirmation_rate.get_rate(now)
    }

    /// Returns whether the first copies in flight keep the uplink busy, so that any duplicate would delay them.
    pub fn is_filled_by_first_copies(&self, now: Duration) -> bool {
        now < self.busy_end_time
            && self.confirmation_rate.get_rate(now) > MIN_RATE_FRACTION * self.confirmation_rate.get_peak_rate(now)
            && self.pieces.iter().filter(|piece| piece.is_first_copy).nth(MAX_IDLE_COUNT).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RECEIVER: DeviceId = DeviceId::from_bytes([1; 32]);
    const PIECE_INTERVAL: Duration = Duration::from_millis(25);

    /// Sends 200 pieces, of which one is confirmed at each step. Returns the first step at which duplicates are permitted.
    fn find_release_step(is_first_copy: bool, confirmed_count: u32, queue_step_count: u32) -> Option<u32> {
        let mut queue = SourceQueue::default();
        (0..200).for_each(|_| queue.record_upload(RECEIVER, is_first_copy, Duration::ZERO));
        (1..1000).find(|step| {
            let now = PIECE_INTERVAL * *step;
            if *step <= confirmed_count {
                queue.record_confirmation(RECEIVER, now);
            }
            queue.handle_tick(*step <= queue_step_count, now);
            !queue.is_filled_by_first_copies(now)
        })
    }

    #[test]
    fn duplicates_wait_until_few_first_copies_are_in_flight() {
        assert_eq!(find_release_step(true, 200, 1000), Some(190));
        assert_eq!(find_release_step(false, 200, 1000), Some(1));
    }

    #[test]
    fn duplicates_do_not_wait_for_frozen_importers_or_on_an_idle_uplink() {
        assert_eq!(find_release_step(true, 100, 1000), Some(129));
        assert_eq!(find_release_step(true, 200, 100), Some(140));
        assert_eq!(find_release_step(true, 200, 0), Some(1));
    }
}
