//! The exchange of one file's pieces with its peers: opening, updating and closing.
//!
//! The sender offers (`upload`) and the receiver picks (`download`). Each offer is answered exactly
//! once, in order, by a claim or a decline.

use std::collections::BTreeMap;
use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId, PieceLayout};

use super::Context;
use super::bottleneck::{BottleneckMeter, find_bottleneck};
use super::budget::FlowKey;
use super::capacity::CapacityMeter;
use super::delta::DeltaMode;
use super::deputy::ForeignPieces;
use super::flight_limit::FlightLimit;
use super::interest_policy::InterestPolicy;
use super::link_scheduler::{Direction, UploadRole};
use super::message::{SwarmId, SwarmMessage, Update};
use super::meter::{MovingAverage, RateMeter};
use super::pace::PaceMeter;
use super::peer::Peer;
use super::peer_table::{MAX_PEER_COUNT, PeerTable};
use super::piece_picker::PiecePicker;
use super::piece_set::{PieceRuns, PieceSet, Stripes};
use super::profile::Profile;
use super::sender_choice::ZoneLatencies;
use super::sent_pieces::SentPieces;
use super::source_queue::SourceQueue;
use super::stripe_router::StripeRouter;
use super::supply::Supply;
use super::traffic_class::Demand;
use super::uplink_trial::UplinkTrial;
use super::window::Route;
use crate::version::Appended;

/// The limit on the unanswered offers of one peer.
pub const MAX_OFFER_COUNT: usize = 1024;
/// Limits the claimed and unwritten pieces of all downloads. It fills 5 Gbit/s at a round-trip time of 100 ms.
const MAX_BUFFERED_BYTES: usize = 64 << 20;
const MIN_BUFFERED_COUNT: usize = 2;
/// Pieces that are expected as gaps may all arrive whole, and then take this many times `MAX_BUFFERED_BYTES`.
const MAX_BUFFER_OVERCOMMIT: usize = 3;
/// An unanswered suggestion goes to another peer after this time. On a congested link, less causes duplicates.
const SUGGESTION_TIMEOUT: Duration = Duration::from_secs(8);
/// An uplink is slow below this fraction of the download rate.
const SLOW_UPLINK_RATIO: f64 = 0.45;
/// The thresholds of `slow_fraction`. An uplink becomes slow within a second, and recovers within three.
const SLOW_START_FRACTION: f64 = 0.6;
const SLOW_END_FRACTION: f64 = 0.02;
const OPEN_TIMEOUT: Duration = Duration::from_secs(10);
/// Closes a peer from which nothing has arrived for this long. Discovery opens it again if it is needed.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(45);
/// Closes an exchange that neither side needs, such as one between importers of different stripes.
const UNNEEDED_TIMEOUT: Duration = Duration::from_secs(2);
/// A peer that sent a bad piece or broke the protocol is not contacted for this long.
const BAN_DURATION: Duration = Duration::from_secs(30);
const INITIAL_ZONE_LATENCY_SECONDS: f64 = 0.4;

/// The peer sent something that no correct device sends.
pub struct ProtocolViolation;

pub struct Exchange {
    pub file_id: FileId,
    pub swarm_id: SwarmId,
    pub layout: PieceLayout,
    /// Whether this device seals or seeds the file, as opposed to fetching it.
    pub is_source: bool,
    /// Whether the log has listed no other holder since this source opened the file.
    is_only_holder: bool,
    pub stored_pieces: PieceSet,
    /// `stored_pieces` in the order in which they were stored.
    pub stored_order: Vec<u32>,
    pub has_dropped_pieces: bool,
    pub last_progress_time: Duration,
    pub peers: PeerTable,
    /// The policy that was last applied to all peers.
    pub interest_policy: Option<InterestPolicy>,
    pub picker: PiecePicker,
    /// Of its imports, at the latest tick before the end of the fetch.
    pub steady_latency_seconds: Option<f64>,
    pub router: StripeRouter,
    /// `None` on a fetcher.
    pub sent_pieces: Option<SentPieces>,
    pub source_queue: SourceQueue,
    /// `None` unless this device is a source, and a peer plays the file.
    pub flight_limit: Option<FlightLimit>,
    pub bottleneck: BottleneckMeter,
    /// Of this device's own download.
    pub demand: Demand,
    /// The stripes that this device accepts from its mesh, which is one for a relay, and from outside it.
    pub mesh_stripes: Stripes,
    pub import_stripes: Stripes,
    /// The stripes that it accepts from the neighbours in other zones.
    pub zone_stripes: Stripes,
    /// Of the claims from those neighbours, in seconds.
    pub zone_latency: MovingAverage,
    /// Whether it has fewer pieces of `zone_stripes` than of the others.
    pub are_zone_stripes_behind: bool,
    pub is_zone_congested: bool,
    pub profile: Profile,
    pub capacity: CapacityMeter,
    pub pace: PaceMeter,
    pub uplink_trial: UplinkTrial,
    pub supply: Supply,
    pub latencies: ZoneLatencies,
    /// `None` until it has been a deputy.
    pub foreign_pieces: Option<ForeignPieces>,
    /// Imports pieces even if a mesh neighbour claims to have them.
    pub is_mesh_stalled: bool,
    /// The uploads of such a fetcher add little to its site, and their queue delays the claims that drive its download.
    pub has_slow_uplink: bool,
    /// Whether it is on a VPN: its faster neighbours are beyond the round trip of any LAN.
    pub is_remote: bool,
    /// Whether it neither offers nor claims pieces, because the log has a backlog.
    pub is_yielding: bool,
    pub delta_mode: DeltaMode,
    /// This file's share of `MAX_BUFFERED_BYTES`, in pieces.
    pub max_buffered_count: usize,
    /// The fraction of recent ticks at which the uplink was saturated at a low rate.
    pub slow_fraction: MovingAverage,
    /// The pieces that the fetchers of its mesh announce.
    neighbour_rate: RateMeter,
    ban_end_times: BTreeMap<DeviceId, Duration>,
}

impl Exchange {
    pub fn new(
        file_id: FileId,
        layout: PieceLayout,
        is_source: bool,
        mesh_stripes: Stripes,
        context: &Context<'_>,
    ) -> Self {
        let (now, link) = (context.now, *context.learned_link);
        Self {
            file_id,
            swarm_id: file_id.into(),
            layout,
            is_source,
            is_only_holder: is_source && !has_other_holder(file_id, context),
            stored_pieces: PieceSet::new(layout.piece_count()),
            stored_order: Vec::new(),
            has_dropped_pieces: false,
            last_progress_time: now,
            peers: PeerTable::new(is_source),
            interest_policy: None,
            picker: PiecePicker::new(layout.piece_count()),
            steady_latency_seconds: None,
            router: StripeRouter::new(layout, is_source),
            sent_pieces: is_source.then(|| SentPieces::new(layout.piece_count())),
            source_queue: SourceQueue::default(),
            flight_limit: None,
            bottleneck: BottleneckMeter::default(),
            demand: Demand::default(),
            mesh_stripes,
            import_stripes: Stripes::NONE,
            zone_stripes: Stripes::NONE,
            are_zone_stripes_behind: false,
            is_zone_congested: false,
            zone_latency: MovingAverage::new(INITIAL_ZONE_LATENCY_SECONDS),
            profile: Profile {
                zone: link.zone,
                proven_rate: link.rate,
                is_relay: mesh_stripes != Stripes::ALL,
                ..Profile::UNKNOWN
            },
            capacity: CapacityMeter::new(link.rate),
            pace: PaceMeter::default(),
            uplink_trial: UplinkTrial::default(),
            supply: Supply::default(),
            latencies: ZoneLatencies::default(),
            foreign_pieces: None,
            is_mesh_stalled: false,
            has_slow_uplink: false,
            is_remote: false,
            is_yielding: false,
            delta_mode: DeltaMode::None,
            max_buffered_count: MIN_BUFFERED_COUNT,
            slow_fraction: MovingAverage::default(),
            neighbour_rate: RateMeter::default(),

            ban_end_times: BTreeMap::new(),
        }
    }

    /// A reader keeps its peers between two requests.
    pub fn is_fetching(&self) -> bool {
        !self.is_source && (self.picker.missing_count() > 0 || (self.picker.has_reader() && !self.is_complete()))
    }

    /// Returns whether the driver has requested only some of the pieces that it lacks.
    pub fn is_partial(&self) -> bool {
        !self.is_source && self.stored_pieces.len() + self.picker.missing_count() < self.layout.piece_count()
    }

    /// Returns whether this device needs particular pieces, which its site may not be importing.
    pub fn is_selective(&self) -> bool {
        self.is_partial() || self.picker.has_reader()
    }

    pub fn is_relay(&self) -> bool {
        self.mesh_stripes != Stripes::ALL
    }

    pub fn has_relay(&self) -> bool {
        self.peers.iter().any(|peer| peer.is_relay)
    }

    /// Returns whether received pieces wait for the disk or the processor.
    pub fn is_storage_behind(&self) -> bool {
        self.picker.storing_count() > self.max_buffered_count / 2
    }

    pub fn is_complete(&self) -> bool {
        self.stored_pieces.len() == self.layout.piece_count()
    }

    pub fn is_banned(&self, peer_id: DeviceId) -> bool {
        self.ban_end_times.contains_key(&peer_id)
    }

    pub fn get_flow_key(&self, direction: Direction, peer: &Peer) -> FlowKey {
        FlowKey { direction, is_same_site: peer.is_same_site, swarm_id: self.swarm_id }
    }

    pub fn find_peer(&self, peer_id: DeviceId) -> Option<usize> {
        self.peers.find_peer(peer_id)
    }

    pub fn add_stored_piece(&mut self, index: u32, now: Duration) {
        if !self.stored_pieces.insert(index) {
            return;
        }
        self.stored_order.push(index);
        self.last_progress_time = now;
        self.picker.record_stored_piece(index);
        self.router.record_stored_piece(index, now);
        let is_first_copy = self.router.is_first_copy(index);
        let is_receiver =
            |peer: &Peer| (is_first_copy || peer.is_mesh() || peer.needs_relay) && peer.can_use_piece(index);
        self.peers.update_peers(is_receiver, |peer| {
            peer.useful_pieces.insert(index);
            // Nobody else can have offered such a piece to the peer.
            if is_first_copy {
                peer.next_offer_time = Duration::ZERO;
            }
        });
    }

    /// Opens an exchange with `peer_id`, unless there is one. `is_holder` marks a presumed source.
    pub fn open_peer(&mut self, peer_id: DeviceId, is_holder: bool, context: &mut Context<'_>) {
        if peer_id != context.own_id && self.find_peer(peer_id).is_none() && !self.ban_end_times.contains_key(&peer_id)
        {
            let peer_index = self.add_peer(peer_id, context);
            self.peers[peer_index].is_source = is_holder;
            self.send_open(peer_index, false, context);
        }
    }

    pub fn handle_open(
        &mut self,
        peer_id: DeviceId,
        is_reply: bool,
        is_source: bool,
        update: Update,
        context: &mut Context<'_>,
    ) {
        // When both sides open at once, each request serves as the reply to the other.
        let opening_index = self.find_peer(peer_id).filter(|index| !self.peers[*index].is_open);
        if opening_index.is_none() {
            self.remove_peer(peer_id);
            if is_reply || self.ban_end_times.contains_key(&peer_id) {
                return context.send(peer_id, SwarmMessage::Close(self.swarm_id));
            }
        }
        let peer_index = opening_index.unwrap_or_else(|| self.add_peer(peer_id, context));
        self.peers[peer_index].is_open = true;
        self.peers[peer_index].is_source = is_source;
        // The link, which has opened by now, shows where the peer is.
        self.peers[peer_index].is_same_site = context.directory.is_same_site(peer_id);
        if opening_index.is_none() {
            self.send_open(peer_index, true, context);
        }
        self.handle_update(peer_id, update, context);
        if let Some(peer_index) = self.find_peer(peer_id) {
            self.send_request(peer_index, context);
        }
    }

    pub fn handle_update(&mut self, peer_id: DeviceId, update: Update, context: &mut Context<'_>) {
        let Some(peer_index) = self.find_peer(peer_id) else {
            return context.send(peer_id, SwarmMessage::Close(self.swarm_id));
        };
        if self.peers[peer_index].is_open && self.apply_update(peer_index, update, context).is_err() {
            self.close_peer(peer_id, context);
        }
    }

    fn apply_update(
        &mut self,
        peer_index: usize,
        update: Update,
        context: &mut Context<'_>,
    ) -> Result<(), ProtocolViolation> {
        self.record_peer_pieces(peer_index, &update.new_pieces, context.now);
        let peer = &mut self.peers[peer_index];
        if peer.received_offers.len() + update.offers.len() > MAX_OFFER_COUNT {
            return Err(ProtocolViolation);
        }
        peer.relay_cost = update.relay_cost;
        if let Some(profile) = update.profile.0 {
            self.record_peer_profile(peer_index, profile);
        }
        let peer = &mut self.peers[peer_index];
        let message_delay = context.links.get_link(peer.id).record_arrival(update.send_time, context.now);
        peer.message_delay = Some(message_delay);
        context.record_message_delay(Direction::Down, peer.is_same_site, message_delay);
        let convert_delay = |delay_ms: u16| Duration::from_millis(delay_ms.into());
        if let Some(delay) = update.message_queueing_ms.map(convert_delay) {
            context.record_message_delay(Direction::Up, peer.is_same_site, delay);
        }
        if let Some(delay) = update.queueing_ms.map(convert_delay) {
            context.record_piece_delay(Direction::Up, self.swarm_id, peer, delay);
            self.source_queue.record_confirmation(peer.id, context.now);
            // At least one piece has arrived, and each piece that carried an offer has an answer.
            let arrival_count = update.answers.len().max(1).min(peer.unconfirmed_times.len());
            for claim_time in peer.unconfirmed_times.drain(..arrival_count) {
                self.capacity.record_delivery(Direction::Up, claim_time, context.now);
            }
        }
        // An offer can overtake the piece header that announces the piece it suggests.
        for index in update.offers.iter().flatten().filter(|index| **index < self.layout.piece_count()) {
            peer.pieces.insert(*index);
        }
        peer.received_offers.extend(update.offers);
        update.answers.into_iter().try_for_each(|answer| self.handle_answer(peer_index, answer, context))?;
        if let Some(interest) = update.interest {
            let previous_interest = std::mem::replace(&mut self.peers[peer_index].interest, interest);
            let peer = &mut self.peers[peer_index];
            if interest.stripes != Stripes::NONE {
                let is_relay = peer.profile.map_or(interest.stripes != Stripes::ALL, |profile| profile.is_relay);
                peer.is_relay = peer.get_route(self.is_source) == Route::Mesh && is_relay;
            }
            self.recompute_useful_pieces(peer_index);
            // Imports that were declined because this neighbour has the pieces are needed now.
            if interest.has_slow_uplink && !previous_interest.has_slow_uplink && self.peers[peer_index].is_mesh() {
                self.peers.iter_mut().filter(|peer| !peer.is_mesh()).for_each(Peer::request_offers);
            }
            self.update_demands(context);
        }
        Ok(())
    }

    pub fn record_peer_pieces(&mut self, peer_index: usize, new_pieces: &PieceRuns, now: Duration) {
        let peer = &mut self.peers[peer_index];
        // A first announcement, or one after a silence, says nothing about the present rate.
        if sets_pace(peer) {
            let seconds = (now - peer.last_message_time).as_secs_f64().max(1.0);
            self.neighbour_rate.add_amount(new_pieces.count_pieces() as f64 / seconds, now);
        }
        peer.last_message_time = now;
        for index in new_pieces.decode(self.layout.piece_count()) {
            peer.pieces.insert(index);
            peer.useful_pieces.remove(index);
            self.router.record_peer_piece(index, peer.is_same_site);
        }
    }

    /// Answers offers, makes offers and sends the resulting updates. Runs at the end of every event.
    pub fn advance(&mut self, context: &mut Context<'_>) {
        self.update_interests();
        // What changes from here on, such as the end of a probe, decides the interests of the next event.
        let changed_peers = self.peers.take_changes();
        self.answer_offers(context);
        self.make_offers(context);
        for peer_index in changed_peers.union(self.peers.changed_peers()) {
            let peer = &self.peers[peer_index];
            if peer.is_open && peer.pending_update != Update::default() {
                self.send_update(peer_index, context);
            }
        }
    }

    /// `download_count` is the number of files that this device is fetching.
    pub fn handle_tick(&mut self, download_count: usize, context: &mut Context<'_>) {
        let now = context.now;
        let payload_bytes = (context.downlink.get_payload_bytes(self.swarm_id) as usize)
            .max(self.layout.piece_bytes() / MAX_BUFFER_OVERCOMMIT);
        self.max_buffered_count = (MAX_BUFFERED_BYTES / payload_bytes / download_count.max(1)).max(MIN_BUFFERED_COUNT);
        self.ban_end_times.retain(|_, end_time| now < *end_time);
        self.is_only_holder = self.is_only_holder && !has_other_holder(self.file_id, context);
        self.update_yielding(context);
        // A download that yields to the log or to another file is not stalled, nor is a paused reader.
        if self.is_yielding
            || self.picker.missing_count() == 0
            || context.downlink.is_paused(self.swarm_id, now)
            || context.budgets.find_bottleneck(self.swarm_id, now).is_some()
        {
            self.last_progress_time = now;
        }
        self.update_latencies(now);
        self.update_pace(context);
        self.update_standing(context);
        self.detect_slow_uplink(context);
        self.expire_claims(context);
        self.update_demands(context);
        self.update_source_queue(context);
        self.update_routes(context);
        self.close_idle_peers(context);
        self.send_lacking_pieces(context);
        self.bottleneck.add_sample(find_bottleneck(self, context));
    }

    /// All uploads of a file have its highest demand, since every receiver passes its pieces on to the others.
    pub fn get_upload_demand(&self) -> Option<Demand> {
        let receivers = self.peers.iter().filter(|peer| peer.interest.stripes != Stripes::NONE);
        receivers.map(|peer| peer.interest.demand).max()
    }

    pub fn update_demands(&self, context: &mut Context<'_>) {
        context.uplink.set_demand(self.swarm_id, self.get_upload_demand().unwrap_or_default());
        context.uplink.set_role(self.swarm_id, self.get_upload_role());
        context.downlink.set_demand(self.swarm_id, self.demand);
    }

    fn get_upload_role(&self) -> UploadRole {
        match self.is_source {
            true if self.is_only_holder => UploadRole::OnlyHolder,
            true => UploadRole::Holder,
            false => UploadRole::Member {
                neighbour_count: self.peers.iter().filter(|peer| peer.is_open && peer.is_mesh()).count(),
                stripe_count: self.import_stripes.union(self.zone_stripes).0.count_ones(),
                // No relay can make up for an importer, which has its site's only copy of a stripe.
                is_relayed: self.has_relay() && self.import_stripes == Stripes::NONE,
            },
        }
    }

    fn detect_slow_uplink(&mut self, context: &Context<'_>) {
        let (now, uplink) = (context.now, &context.uplink);
        // The queue of a slow uplink delays this device's claims, so its own download may be slow too.
        let neighbour_count = self.peers.iter().filter(|peer| sets_pace(peer)).count();
        let neighbour_rate = self.neighbour_rate.get_rate(now) * context.downlink.get_payload_bytes(self.swarm_id)
            / neighbour_count.max(1) as f64;
        let crowd_rate = neighbour_rate.max(context.downlink.rate().get_peak_rate(now));
        // A fast uplink carries little while all its receivers are slow, and their queues look like its own.
        let upload_rate = uplink.rate().get_rate(now).max(self.capacity.get_peak_rate(Direction::Up));
        // Machines at home look like one zone, in which their uplinks hold every download to the same low rate.
        let is_slow = (self.is_remote || upload_rate < SLOW_UPLINK_RATIO * crowd_rate)
            && uplink.is_overloaded(self.swarm_id, self.compute_upload_window_size(Route::Mesh, context), now);
        self.slow_fraction.add_sample(is_slow.into());
        let threshold = if self.has_slow_uplink { SLOW_END_FRACTION } else { SLOW_START_FRACTION };
        // An uplink seems to recover once it carries less. With relays or on a VPN, nothing is gained by trying it again.
        self.has_slow_uplink =
            self.slow_fraction.value() > threshold || (self.has_slow_uplink && (self.is_remote || self.has_relay()));
    }

    fn update_routes(&mut self, context: &mut Context<'_>) {
        let window_size = self.compute_upload_window_size(Route::Import, context);
        let fetchers = self.peers.iter().filter(|peer| peer.interest.stripes != Stripes::NONE);
        let leading_count = fetchers.map(|peer| peer.pieces.len()).max().unwrap_or(0);
        // A slow uplink counts as the largest possible lag.
        let lag_count = if self.has_slow_uplink {
            self.layout.piece_count()
        } else {
            leading_count.saturating_sub(self.stored_pieces.len())
        };
        self.router.handle_tick(&self.peers, window_size, lag_count, context);
        while let Some(index) = self.router.pop_released_piece(context.now) {
            if self.stored_pieces.contains(index) {
                self.peers.update_peers(|peer| !peer.is_mesh(), |peer| peer.add_useful_piece(index));
            }
        }
        for peer_index in 0..self.peers.len() {
            let peer = &mut self.peers[peer_index];
            for offer in peer.sent_offers.iter_mut().take_while(|offer| context.now > offer.time + SUGGESTION_TIMEOUT) {
                self.router.restore_suggestion(offer.suggested_index.take(), &peer.pieces);
            }
            // A source rarely offers to an importer with a high cost, so no answer would correct it.
            if peer.is_open
                && peer.is_source
                && peer.sent_relay_cost / 2 > self.router.compute_relay_cost(peer) + window_size as u32
            {
                self.send_update(peer_index, context);
            }
        }
    }

    fn close_idle_peers(&mut self, context: &mut Context<'_>) {
        let now = context.now;
        let piece_count = self.layout.piece_count();
        let is_holder = !self.is_fetching();
        for peer in self.peers.iter_mut() {
            let is_peer_holder = peer.is_holder(piece_count);
            let (own_stripes, peer_stripes) = (peer.sent_interest.stripes.0, peer.interest.stripes.0);
            let needed_stripes = if is_holder || is_peer_holder || peer.is_in_other_zone {
                own_stripes | peer_stripes
            } else {
                own_stripes & peer_stripes
            };
            if needed_stripes != 0 || !peer.is_open {
                peer.last_needed_time = now;
            }
        }
        let has_timed_out = |peer: &&Peer| {
            now > peer.last_needed_time + UNNEEDED_TIMEOUT
                || now > peer.last_message_time + if peer.is_open { SILENCE_TIMEOUT } else { OPEN_TIMEOUT }
        };
        while let Some(peer) = self.peers.iter().find(has_timed_out) {
            self.close_peer(peer.id, context);
        }
    }

    pub fn ban_peer(&mut self, peer_id: DeviceId, context: &mut Context<'_>) {
        self.ban_end_times.insert(peer_id, context.now + BAN_DURATION);
        self.close_peer(peer_id, context);
    }

    pub fn close_peer(&mut self, peer_id: DeviceId, context: &mut Context<'_>) {
        // A peer that never answered is not told, since that would dial it again.
        if self.remove_peer(peer_id).is_some_and(|peer| peer.is_open) {
            context.send(peer_id, SwarmMessage::Close(self.swarm_id));
        }
    }

    pub fn remove_peer(&mut self, peer_id: DeviceId) -> Option<Peer> {
        let peer = self.peers.remove_peer(self.find_peer(peer_id)?);
        peer.sent_offers.iter().for_each(|offer| self.router.restore_suggestion(offer.suggested_index, &peer.pieces));
        peer.claims.iter().for_each(|claim| self.release_claim(claim.index));
        if peer.is_mesh() && peer.latency.is_some() {
            self.request_declined_offers(peer.latency);
        }
        Some(peer)
    }

    /// At the limit, the new peer replaces the least active one.
    fn add_peer(&mut self, peer_id: DeviceId, context: &mut Context<'_>) -> usize {
        if self.peers.len() == MAX_PEER_COUNT
            && let Some(peer) = self.peers.iter().min_by_key(|peer| peer.last_message_time)
        {
            self.close_peer(peer.id, context);
        }
        let is_same_site = context.directory.is_same_site(peer_id);
        self.peers.add_peer(Peer::new(peer_id, is_same_site, self.layout, context.now))
    }

    fn send_open(&mut self, peer_index: usize, is_reply: bool, context: &mut Context<'_>) {
        self.update_interests();
        let update = self.take_update(peer_index, context.now);
        let message = SwarmMessage::Open { file_id: self.file_id, is_reply, is_source: self.is_source, update };
        context.send(self.peers[peer_index].id, message);
    }

    fn send_update(&mut self, peer_index: usize, context: &mut Context<'_>) {
        let update = self.take_update(peer_index, context.now);
        context.send(self.peers[peer_index].id, SwarmMessage::Update(self.swarm_id, update));
    }

    fn take_update(&mut self, peer_index: usize, now: Duration) -> Update {
        let is_partial = self.is_partial();
        let peer = &mut self.peers[peer_index];
        peer.sent_relay_cost = self.router.compute_relay_cost(peer);
        Update {
            // A source of `3583b36` ignores `Withdraw`, and would not offer a dropped piece again.
            new_pieces: match is_partial && peer.is_source {
                true => PieceRuns::default(),
                false => peer.take_announcement(&self.stored_order, &self.stored_pieces),
            },
            relay_cost: peer.sent_relay_cost,
            profile: Appended((peer.sent_profile.replace(self.profile) != Some(self.profile)).then_some(self.profile)),
            send_time: now.into(),
            queueing_ms: peer.piece_delay.take().map(|delay| delay.as_millis() as u16),
            message_queueing_ms: peer.message_delay.take().map(|delay| delay.as_millis() as u16),
            ..std::mem::take(&mut peer.pending_update)
        }
    }
}

fn has_other_holder(file_id: FileId, context: &Context<'_>) -> bool {
    context.directory.list_holders(file_id).iter().any(|device| *device != context.own_id)
}

/// Returns whether this device's uplink should keep up with the download of `peer`.
fn sets_pace(peer: &Peer) -> bool {
    peer.is_mesh() && peer.is_fetching() && peer.rate_order.is_le()
}
