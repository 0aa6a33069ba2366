//! The protocol state of one file with one peer. [`super::peer_link`] has what all files share.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::time::Duration;

use reelswarm_crypto::{DeviceId, PieceLayout};

use super::message::{Interest, Update};
use super::piece_set::{PieceRuns, PieceSet, Stripes};
use super::profile::{PathMeter, Profile};
use super::sender_choice::SenderLatency;
use super::traffic_class::TrafficClass;
use super::window::Route;

pub const PROBE_PIECE_COUNT: u32 = 3;

/// An offer that the peer has not answered.
pub struct SentOffer {
    pub time: Duration,
    /// How many of the stored pieces the peer knows of when it answers.
    pub announced_count: usize,
    pub suggested_index: Option<u32>,
}

/// A piece on its way to or from the peer.
pub struct PieceInFlight {
    pub index: u32,
    pub time: Duration,
}

pub struct Peer {
    pub id: DeviceId,
    pub piece_bytes: f64,
    pub is_same_site: bool,
    /// Whether it accepts no connection.
    pub is_indirect: bool,
    /// Whether its `Open` has arrived.
    pub is_open: bool,
    pub is_source: bool,
    /// Whether it is a neighbour that accepts only some stripes. It keeps its pieces for a short time.
    pub is_relay: bool,
    /// `None` if its release sends none.
    pub profile: Option<Profile>,
    /// Whether it is a mesh neighbour in another zone.
    pub is_in_other_zone: bool,
    /// How its rate compares with that of this device.
    pub rate_order: Ordering,
    pub pieces: PieceSet,
    /// Their number at the latest sample of the pace.
    pub sampled_count: Option<u32>,
    pub last_message_time: Duration,
    /// The latest time at which either side had a use for the exchange.
    pub last_needed_time: Duration,
    /// Accumulates until the end of the current event.
    pub pending_update: Update,
    /// The length of the prefix of `Exchange::stored_order` that it has been told.
    announced_count: usize,

    /// What it accepts from this device.
    pub interest: Interest,
    /// Of a reader: the only pieces that it claims, and those of them that it cannot get from a neighbour.
    pub requested_pieces: Option<PieceSet>,
    pub lacking_indexes: Vec<u32>,
    pub relay_cost: u32,
    /// Stored pieces that it may still claim.
    pub useful_pieces: PieceSet,
    pub sent_offers: VecDeque<SentOffer>,
    /// Pieces that carry no offer and are not written yet.
    pub uploads: VecDeque<PieceInFlight>,
    /// Older offers and uploads do not count toward the window, so frozen peers cannot hold it.
    pub upload_timeout: Duration,
    /// When the pieces were claimed whose arrival it has not reported.
    pub unconfirmed_times: VecDeque<Duration>,
    pub next_offer_time: Duration,
    /// Whether its latest answers show that it does not get all pieces from the site that has them first.
    pub needs_relay: bool,
    /// Whether it gets only the slots that faster peers leave.
    pub is_deferred: bool,

    /// What this device last told it.
    pub sent_interest: Interest,
    pub sent_relay_cost: u32,
    pub sent_profile: Option<Profile>,
    pub sent_lacking_pieces: PieceRuns,
    /// Whether this device has limited it to some pieces.
    pub has_received_request: bool,
    /// How many more pieces may be claimed from it to measure the path.
    pub probe_count: u32,
    pub path: PathMeter,
    pub latency: Option<SenderLatency>,
    /// Whether it delivers its pieces about as fast as it gets them.
    pub is_prompt: bool,
    /// Whether it has had seconds of pieces that this device lacks, at the latest sample or during the present undersupply.
    pub has_backlog: bool,
    /// The stripes that this device accepts from it as a deputy.
    pub backlog_stripes: Stripes,
    pub received_offers: VecDeque<Option<u32>>,
    pub claims: VecDeque<PieceInFlight>,
    /// Claims that timed out. Their pieces may be claimed from other peers, and with many this peer gets no new claim.
    pub late_claims: VecDeque<PieceInFlight>,
    /// The time of the latest claim whose piece has arrived.
    pub delivered_claim_time: Duration,
    /// The queueing delays of its latest piece and message, until an update reports them.
    pub piece_delay: Option<Duration>,
    pub message_delay: Option<Duration>,
}

impl Peer {
    pub fn new(id: DeviceId, is_same_site: bool, layout: PieceLayout, now: Duration) -> Self {
        Self {
            id,
            piece_bytes: layout.piece_bytes() as f64,
            is_same_site,
            is_indirect: false,
            is_open: false,
            is_source: false,
            is_relay: false,
            profile: None,
            is_in_other_zone: false,
            rate_order: Ordering::Equal,
            pieces: PieceSet::new(layout.piece_count()),
            sampled_count: None,
            last_message_time: now,
            last_needed_time: now,
            pending_update: Update::default(),
            announced_count: 0,
            interest: Interest::default(),
            requested_pieces: None,
            lacking_indexes: Vec::new(),
            relay_cost: 0,
            useful_pieces: PieceSet::new(layout.piece_count()),
            sent_offers: VecDeque::new(),
            uploads: VecDeque::new(),
            upload_timeout: Duration::ZERO,
            unconfirmed_times: VecDeque::new(),
            next_offer_time: Duration::ZERO,

            needs_relay: false,
            is_deferred: false,
            sent_interest: Interest::default(),
            sent_relay_cost: 0,
            sent_profile: None,
            sent_lacking_pieces: PieceRuns::default(),
            has_received_request: false,
            probe_count: PROBE_PIECE_COUNT,
            path: PathMeter::default(),
            latency: None,
            is_prompt: false,
            has_backlog: false,
            backlog_stripes: Stripes::NONE,
            received_offers: VecDeque::new(),
            claims: VecDeque::new(),
            late_claims: VecDeque::new(),
            delivered_claim_time: Duration::ZERO,
            piece_delay: None,
            message_delay: None,
        }
    }

    pub fn is_holder(&self, piece_count: u32) -> bool {
        self.is_source || self.pieces.len() == piece_count
    }

    pub fn is_fetching(&self) -> bool {
        self.interest.stripes != Stripes::NONE && !self.is_relay
    }

    /// A mesh neighbour is another fetcher or a relay in this site. Any piece is accepted from it.
    pub fn is_mesh(&self) -> bool {
        self.is_same_site && !self.is_source
    }

    pub fn get_profile(&self) -> Profile {
        self.profile.unwrap_or(Profile::UNKNOWN)
    }

    /// Returns whether this device's `profile` has changed in a way that is worth a message. Any other change waits for one.
    pub fn needs_profile(&self, profile: Profile) -> bool {
        let rate = self.get_profile().proven_rate;
        self.sent_profile.is_none_or(|sent| {
            sent.zone != profile.zone
                || sent.spares_uplink != profile.spares_uplink
                || sent.is_slower_than(rate) != profile.is_slower_than(rate)
                || (sent.is_starved != profile.is_starved && profile.is_slower_than(rate))
                || sent.proven_rate.is_far_below(profile.proven_rate)
        })
    }

    pub fn is_in_zone(&self) -> bool {
        self.is_mesh() && !self.is_in_other_zone
    }

    /// The first few pieces of a neighbour in another zone may be of any stripe. They measure the path.
    pub fn is_probed(&self) -> bool {
        self.probe_count > 0
    }

    /// `is_source` is the role of this device.
    pub fn get_route(&self, is_source: bool) -> Route {
        if self.is_mesh() && !is_source { Route::Mesh } else { Route::Import }
    }

    /// Returns whether it passes few pieces on.
    pub fn has_costly_uplink(&self) -> bool {
        self.interest.has_slow_uplink || self.get_profile().spares_uplink
    }

    /// Returns whether a piece that this peer has counts as being in the site.
    pub fn is_reliable_neighbour(&self, now: Duration) -> bool {
        self.is_mesh()
            && !self.is_relay
            && self.rate_order.is_ge()
            && !self.has_costly_uplink()
            && self.late_claims.is_empty()
            && self.count_timely_slots(now).0 == self.count_upload_slots()
    }

    /// One report can stand for several pieces, so the list drops those that exceed the pieces in flight.
    pub fn record_unconfirmed_upload(&mut self, now: Duration) {
        let excess_count = self.unconfirmed_times.len().saturating_sub(self.count_upload_slots() + 2);
        self.unconfirmed_times.drain(..excess_count);
        self.unconfirmed_times.push_back(now);
    }

    pub fn count_upload_slots(&self) -> usize {
        self.sent_offers.len() + self.uploads.len()
    }

    /// Returns the number of slots that have not timed out, and the time after which the next one has.
    pub fn count_timely_slots(&self, now: Duration) -> (usize, Duration) {
        let min_time = now.saturating_sub(self.upload_timeout);
        let offer_index = self.sent_offers.iter().take_while(|offer| offer.time < min_time).count();
        let upload_index = self.uploads.iter().take_while(|upload| upload.time < min_time).count();
        let offer_time = self.sent_offers.get(offer_index).map_or(Duration::MAX, |offer| offer.time);
        let upload_time = self.uploads.get(upload_index).map_or(Duration::MAX, |upload| upload.time);
        let expiry_time = offer_time.min(upload_time).saturating_add(self.upload_timeout);
        (self.count_upload_slots() - offer_index - upload_index, expiry_time)
    }

    /// Returns how many more offers the peer could answer with a claim, as far as this device knows.
    pub fn count_unoffered_pieces(&self) -> usize {
        (self.useful_pieces.len() as usize).saturating_sub(self.sent_offers.len())
    }

    pub fn can_use_piece(&self, index: u32) -> bool {
        self.interest.stripes.contains_piece(index)
            && !self.pieces.contains(index)
            && self.requested_pieces.as_ref().is_none_or(|pieces| pieces.contains(index))
    }

    /// Returns whether it claims only a window of pieces, and reports those that it lacks. Its class arrives first.
    pub fn is_reader(&self) -> bool {
        self.requested_pieces.is_some() || (self.is_playing() && self.profile.is_some() && self.pieces.len() == 0)
    }

    pub fn is_playing(&self) -> bool {
        self.interest.demand.class == TrafficClass::Playback
    }

    pub fn add_useful_piece(&mut self, index: u32) {
        if self.can_use_piece(index) {
            self.useful_pieces.insert(index);
        }
    }

    /// Repeats this device's interest, which revokes its earlier declines.
    pub fn request_offers(&mut self) {
        if self.is_open {
            self.pending_update.interest = Some(self.sent_interest);
        }
    }

    /// Returns whether the peer has been told of any piece.
    pub fn has_announcement(&self) -> bool {
        self.announced_count > 0
    }

    /// Returns the pieces of `stored_pieces` that the peer has not been told, and marks them as told.
    pub fn take_announcement(&mut self, stored_order: &[u32], stored_pieces: &PieceSet) -> PieceRuns {
        let start = std::mem::replace(&mut self.announced_count, stored_order.len());
        PieceRuns::encode(stored_order[start..].iter().copied().filter(|index| stored_pieces.contains(*index)))
    }
}

pub fn remove_piece(pieces: &mut VecDeque<PieceInFlight>, index: u32) -> Option<PieceInFlight> {
    pieces.remove(pieces.iter().position(|piece| piece.index == index)?)
}
