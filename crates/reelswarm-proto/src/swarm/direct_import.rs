//! Decides when a reader imports pieces outside its stripes, because its neighbours do not get the ones that it needs.

use std::time::Duration;

use super::exchange::Exchange;

/// The readers of a site start one after another, so that most get the piece from the first.
const DELAY_PER_FETCHER: Duration = Duration::from_millis(30);
/// Leaves time for a dial within a seek of one second.
pub const MAX_IMPORT_DELAY: Duration = Duration::from_millis(600);
/// A direct import ends once the neighbours have had the next piece for this long.
const RECOVERY_TIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct DirectImport {
    is_active: bool,
    /// The next piece, if no neighbour has it, and the time since which that is so.
    absent_piece: Option<(u32, Duration)>,
    last_absence_time: Duration,
}

impl DirectImport {
    /// Returns whether the device imports all stripes. `rank`, from 0 to 1, is its position among `fetcher_count`.
    pub fn update_state(&mut self, exchange: &Exchange, fetcher_count: u32, rank: f64, now: Duration) -> bool {
        if !exchange.is_selective() {
            return false;
        }
        let Some(index) = exchange.picker.find_next_piece() else { return self.is_active };
        if exchange.peers.iter().any(|peer| peer.is_reliable_neighbour(now) && peer.pieces.contains(index)) {
            self.absent_piece = None;
            self.is_active &= now < self.last_absence_time + RECOVERY_TIME;
        } else {
            self.absent_piece.take_if(|(other, _)| *other != index);
            let (_, start_time) = *self.absent_piece.get_or_insert((index, now));
            let delay = (DELAY_PER_FETCHER * fetcher_count).min(MAX_IMPORT_DELAY).mul_f64(rank.sqrt());
            self.is_active |= now >= start_time + delay;
            self.last_absence_time = now;
        }
        self.is_active
    }
}
