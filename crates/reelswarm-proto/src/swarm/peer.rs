//! What one exchange knows about one peer.

use std::collections::VecDeque;
use std::time::Duration;

use reelswarm_crypto::DeviceId;

use super::delay::DelayMeter;
use super::message::Update;
use super::piece_set::{PieceRuns, PieceSet, Stripes};
use super::window::SmoothedDuration;

/// An offer that the peer has not answered.
pub struct SentOffer {
    pub time: Duration,
    /// How many of the stored pieces the peer knows of when it answers.
    pub announced_count: usize,
    pub suggested_index: Option<u32>,
    pub deadline: Duration,
}

/// A piece on its way to or from the peer.
pub struct PieceInFlight {
    pub index: u32,
    pub time: Duration,
}

pub struct Peer {
    pub id: DeviceId,
    pub is_same_site: bool,
    /// Whether its `Open` has arrived.
    pub is_open: bool,
    pub is_source: bool,
    pub has_slow_uplink: bool,
    pub inbound_delay: DelayMeter,
    pub pieces: PieceSet,
    pub last_message_time: Duration,
    /// The latest time at which either side had a use for the exchange.
    pub last_needed_time: Duration,
    /// Accumulates until the end of the current event.
    pub pending_update: Update,
    /// The length of the prefix of `Exchange::stored_order` that it has been told.
    pub announced_count: usize,

    /// The stripes that it accepts from this device.
    pub interest: Stripes,
    /// Stored pieces that it may still claim.
    pub useful_pieces: PieceSet,
    pub sent_offers: VecDeque<SentOffer>,
    /// Claimed pieces that are not written yet and are not counted in `sent_offers`.
    pub uploads: VecDeque<PieceInFlight>,
    pub answer_latency: SmoothedDuration,
    pub next_offer_time: Duration,
    /// Whether its latest answers show that it does not get all pieces from the site that has them first.
    pub needs_relay: bool,

    /// The stripes that this device accepts from it.
    pub accepted_stripes: Stripes,
    pub received_offers: VecDeque<Option<u32>>,
    pub claim_latency: SmoothedDuration,
    /// How long its latest piece took, if that piece was late.
    pub late_latency: Option<Duration>,
    pub claims: VecDeque<PieceInFlight>,
    /// Claims that timed out. Their pieces may be claimed from other peers, and this peer gets no new claim.
    pub late_claims: VecDeque<PieceInFlight>,
}

impl Peer {
    pub fn new(id: DeviceId, is_same_site: bool, piece_count: u32, now: Duration) -> Self {
        Self {
            id,
            is_same_site,
            is_open: false,
            is_source: false,
            inbound_delay: DelayMeter::default(),
            has_slow_uplink: false,
            pieces: PieceSet::new(piece_count),
            last_message_time: now,
            last_needed_time: now,
            pending_update: Update::default(),
            announced_count: 0,
            interest: Stripes::NONE,
            useful_pieces: PieceSet::new(piece_count),
            sent_offers: VecDeque::new(),
            uploads: VecDeque::new(),
            answer_latency: SmoothedDuration::default(),
            next_offer_time: Duration::ZERO,
            needs_relay: false,
            accepted_stripes: Stripes::NONE,
            received_offers: VecDeque::new(),
            claim_latency: SmoothedDuration::default(),
            late_latency: None,
            claims: VecDeque::new(),
            late_claims: VecDeque::new(),
        }
    }

    pub fn is_holder(&self, piece_count: u32) -> bool {
        self.is_source || self.pieces.len() == piece_count
    }

    /// A mesh neighbour is another fetcher in this site. Any piece is accepted from it.
    pub fn is_mesh(&self) -> bool {
        self.is_same_site && !self.is_source
    }

    /// After a late piece, a peer gets one claim at a time, and none that would delay the end of the download.
    pub fn can_take_claim(&self, remaining_seconds: f64) -> bool {
        self.late_claims.is_empty()
            && self
                .late_latency
                .is_none_or(|latency| self.claims.is_empty() && latency.as_secs_f64() < remaining_seconds)
    }

    /// Such a peer gets a claim even if the window is full, so that one seeder cannot take the window from the others.
    pub fn is_idle_source(&self) -> bool {
        self.is_source && self.claims.is_empty()
    }

    pub fn add_useful_piece(&mut self, index: u32) {
        if self.interest.contains_piece(index) && !self.pieces.contains(index) {
            self.useful_pieces.insert(index);
        }
    }

    pub fn reset_timeouts(&mut self, now: Duration) {
        (self.last_needed_time, self.last_message_time) = (now, now);
    }

    /// Returns the pieces of `stored_order` that the peer has not been told, and marks them as told.
    pub fn take_announcement(&mut self, stored_order: &[u32]) -> PieceRuns {
        let start = std::mem::replace(&mut self.announced_count, stored_order.len());
        PieceRuns::encode(&stored_order[start..])
    }
}

pub fn remove_piece(pieces: &mut VecDeque<PieceInFlight>, index: u32) -> Option<PieceInFlight> {
    pieces.remove(pieces.iter().position(|piece| piece.index == index)?)
}
