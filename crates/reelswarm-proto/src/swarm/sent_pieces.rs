//! What a source knows about the pieces that it has just sent. It keeps them in order while a device plays the file.
//!
//! An upload slot is free once a lane takes its piece, so only the importers' windows bound the pieces in flight. That
//! keeps a lossy path busy, but dozens of importers then queue seconds of pieces, which arrive in any order.
//! `journal/playback.md` has the traces.

use std::collections::VecDeque;
use std::time::Duration;

use super::meter::RateMeter;
use super::piece_set::PieceSet;

/// A piece that a reader lacks after this time is not on its way through the crowd, so it is worth a duplicate.
const PROPAGATION_TIME: Duration = Duration::from_millis(600);
/// A piece whose arrival is not announced in this time no longer counts, so a frozen importer holds up no other.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);
/// The pieces in flight may take this long at the peak rate, beyond this many round trips.
const MAX_QUEUE_SECONDS: f64 = 0.25;
const MAX_ROUND_TRIP_COUNT: f64 = 3.0;
const MIN_IN_FLIGHT_COUNT: f64 = 20.0;
/// Beside a crowd, each first copy permits this many duplicates, up to a burst. More would delay the crowd's pieces, and
/// make them overdue too.
const DUPLICATES_PER_FIRST_COPY: f64 = 0.1;
const MAX_DUPLICATE_BURST: f64 = 16.0;
/// A crowd has at least 2 to the power of this many fetchers. Fewer importers queue little.
pub const MIN_CROWD_EXPONENT: u8 = 3;

/// A set from which each piece is removed after some time.
struct ExpiringPieces {
    pieces: PieceSet,
    expiry_times: VecDeque<(u32, Duration)>,
}

impl ExpiringPieces {
    fn new(piece_count: u32) -> Self {
        Self { pieces: PieceSet::new(piece_count), expiry_times: VecDeque::new() }
    }

    fn insert_piece(&mut self, index: u32, expiry_time: Duration) {
        if self.pieces.insert(index) {
            self.expiry_times.push_back((index, expiry_time));
        }
    }

    fn remove_expired_pieces(&mut self, now: Duration) {
        while let Some((index, _)) = self.expiry_times.pop_front_if(|(_, time)| now >= *time) {
            self.pieces.remove(index);
        }
    }
}

pub struct SentPieces {
    recent: ExpiringPieces,
    /// Those of `recent` whose importer has not announced them.
    unconfirmed: ExpiringPieces,
    /// Both are per second: the confirmed pieces, and the sum of their paths' round trips in seconds.
    piece_rate: RateMeter,
    round_trip_rate: RateMeter,
    duplicate_credit: f64,
}

impl SentPieces {
    pub fn new(piece_count: u32) -> Self {
        let [recent, unconfirmed] = [piece_count; 2].map(ExpiringPieces::new);
        let (piece_rate, round_trip_rate) = Default::default();
        Self { recent, unconfirmed, piece_rate, round_trip_rate, duplicate_credit: MAX_DUPLICATE_BURST }
    }

    pub fn record_suggestion(&mut self, index: u32, is_duplicate: bool, now: Duration) {
        let change = if is_duplicate { -1.0 } else { DUPLICATES_PER_FIRST_COPY };
        self.duplicate_credit = (self.duplicate_credit + change).clamp(0.0, MAX_DUPLICATE_BURST);
        self.recent.insert_piece(index, now + PROPAGATION_TIME);
    }

    /// Records a piece whose receiver announces its arrival at once.
    pub fn record_upload(&mut self, index: u32, now: Duration) {
        self.unconfirmed.insert_piece(index, now + CONFIRMATION_TIMEOUT);
    }

    pub fn record_announcement(&mut self, index: u32, round_trip_seconds: f64, now: Duration) {
        if self.unconfirmed.pieces.remove(index) {
            self.piece_rate.add_amount(1.0, now);
            self.round_trip_rate.add_amount(round_trip_seconds, now);
        }
    }

    pub fn remove_expired_pieces(&mut self, now: Duration) {
        self.recent.remove_expired_pieces(now);
        self.unconfirmed.remove_expired_pieces(now);
    }

    pub fn has_duplicate_credit(&self) -> bool {
        self.duplicate_credit >= 1.0
    }

    pub fn is_propagating(&self, index: u32) -> bool {
        self.recent.pieces.contains(index)
    }

    /// Returns how many more pieces may be offered or in flight without a long queue.
    pub fn count_free_pieces(&self, now: Duration) -> usize {
        let max_count = MAX_QUEUE_SECONDS * self.piece_rate.get_peak_rate(now)
            + MAX_ROUND_TRIP_COUNT * self.round_trip_rate.get_peak_rate(now);
        (max_count.max(MIN_IN_FLIGHT_COUNT) as usize).saturating_sub(self.unconfirmed.pieces.len() as usize)
    }
}
