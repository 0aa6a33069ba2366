//! Decides when a source sends a piece again, because a reader still lacks it.
//!
//! A source's pieces arrive in any order, and some wait at a slow importer. `journal/playback.md` has the traces.

use std::collections::VecDeque;
use std::time::Duration;

use super::piece_set::PieceSet;

/// A piece that a reader lacks after this time is not on its way through the crowd, so it is worth a duplicate.
const PROPAGATION_TIME: Duration = Duration::from_millis(600);
/// Beside a crowd, each first copy permits this many duplicates, up to a burst. More would delay the crowd's pieces, and
/// make them overdue too.
const DUPLICATES_PER_FIRST_COPY: f64 = 0.1;
const MAX_DUPLICATE_BURST: f64 = 16.0;
/// A crowd has at least 2 to the power of this many fetchers.
pub const MIN_CROWD_EXPONENT: u8 = 3;

pub struct SentPieces {
    /// The pieces that were suggested within `PROPAGATION_TIME`, and when each leaves that set.
    recent_pieces: PieceSet,
    expiry_times: VecDeque<(u32, Duration)>,
    duplicate_credit: f64,
}

impl SentPieces {
    pub fn new(piece_count: u32) -> Self {
        let recent_pieces = PieceSet::new(piece_count);
        Self { recent_pieces, expiry_times: VecDeque::new(), duplicate_credit: MAX_DUPLICATE_BURST }
    }

    pub fn record_suggestion(&mut self, index: u32, is_duplicate: bool, now: Duration) {
        let change = if is_duplicate { -1.0 } else { DUPLICATES_PER_FIRST_COPY };
        self.duplicate_credit = (self.duplicate_credit + change).clamp(0.0, MAX_DUPLICATE_BURST);
        if self.recent_pieces.insert(index) {
            self.expiry_times.push_back((index, now + PROPAGATION_TIME));
        }
    }

    pub fn remove_expired_pieces(&mut self, now: Duration) {
        while let Some((index, _)) = self.expiry_times.pop_front_if(|(_, time)| now >= *time) {
            self.recent_pieces.remove(index);
        }
    }

    /// A crowd in which about half are readers depends on duplicates, since readers soon drop their pieces.
    pub fn permits_duplicate(&self, crowd_exponent: u8, count_readers: impl FnOnce() -> usize) -> bool {
        crowd_exponent < MIN_CROWD_EXPONENT
            || self.duplicate_credit >= 1.0
            || (2 * count_readers()).checked_ilog2() >= Some(crowd_exponent.into())
    }

    pub fn is_propagating(&self, index: u32) -> bool {
        self.recent_pieces.contains(index)
    }
}
