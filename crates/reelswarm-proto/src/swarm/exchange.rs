//! The exchange of one file's pieces with its peers: opening, updating and closing.
//!
//! The sender offers (`upload`) and the receiver picks (`download`). Each offer is answered exactly
//! once, in order, by a claim or a decline.

use std::collections::BTreeMap;
use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId, PieceLayout};

use super::download::Download;
use super::export::Export;
use super::message::{SwarmId, SwarmMessage, Update};
use super::peer::Peer;
use super::piece_set::{PieceRuns, PieceSet};
use super::relay::Relay;
use super::upload::Upload;
use super::window::MAX_WINDOW_PIECES;
use super::{Context, TrafficClass};

/// Above the 8 importers of each of 12 sites. At the limit, a new peer replaces the least active one.
const MAX_PEER_COUNT: usize = 128;
const OPEN_TIMEOUT: Duration = Duration::from_secs(10);
/// Closes a peer from which nothing has arrived for this long. Discovery opens it again if it is needed.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(45);
/// Closes an exchange that neither side needs, such as one between importers of different stripes.
const UNNEEDED_TIMEOUT: Duration = Duration::from_secs(2);
/// A peer that sent a bad piece or broke the protocol is not contacted for this long.
const BAN_DURATION: Duration = Duration::from_secs(30);

/// Bounds what one wrong report of a queueing delay can do to the timeouts.
const MAX_REPORTED_DELAY: Duration = Duration::from_secs(2);

/// The peer sent something that no correct device sends.
pub struct ProtocolViolation;

pub struct Exchange {
    pub file_id: FileId,
    pub swarm_id: SwarmId,
    pub layout: PieceLayout,
    /// Whether this device seals or seeds the file, as opposed to fetching it.
    pub is_source: bool,
    pub traffic_class: TrafficClass,
    pub stored_pieces: PieceSet,
    /// `stored_pieces` in the order in which they were stored.
    pub stored_order: Vec<u32>,
    pub peers: Vec<Peer>,
    pub upload: Upload,
    pub relay: Relay,
    pub export: Export,
    pub download: Download,
    pub ban_end_times: BTreeMap<DeviceId, Duration>,
}

impl Exchange {
    pub fn new(file_id: FileId, layout: PieceLayout, is_source: bool, now: Duration) -> Self {
        Self {
            file_id,
            swarm_id: file_id.into(),
            layout,
            is_source,
            traffic_class: TrafficClass::default(),
            stored_pieces: PieceSet::new(layout.piece_count()),
            stored_order: Vec::new(),
            peers: Vec::new(),
            upload: Upload::new(layout),
            relay: Relay::new(layout),
            export: Export::new(layout),
            download: Download::new(layout, now),
            ban_end_times: BTreeMap::new(),
        }
    }

    pub fn is_fetching(&self) -> bool {
        !self.is_source && self.stored_pieces.len() < self.layout.piece_count()
    }

    pub fn find_peer(&self, peer_id: DeviceId) -> Option<usize> {
        self.peers.iter().position(|peer| peer.id == peer_id)
    }

    pub fn add_stored_piece(&mut self, index: u32, now: Duration) {
        if self.stored_pieces.insert(index) {
            self.stored_order.push(index);
            self.download.record_stored_piece(index, now);
            self.add_offerable_piece(index, now);
        }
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
        if opening_index.is_none() {
            self.send_open(peer_index, true, context);
        }
        self.handle_update(peer_id, update, context);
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
        if peer.received_offers.len() + update.offers.len() > MAX_WINDOW_PIECES {
            return Err(ProtocolViolation);
        }
        self.download.downlink_delay.add_floor_sample(peer.inbound_delay.add_sample(update.send_time, context.now));
        if !update.answers.is_empty() {
            self.upload
                .uplink
                .delay
                .add_sample(Duration::from_millis(update.queueing_ms.into()).min(MAX_REPORTED_DELAY));
        }
        // An offer can overtake the piece header that announces the piece it suggests.
        for index in update.offers.iter().flatten().filter(|index| **index < self.layout.piece_count()) {
            peer.pieces.insert(*index);
        }
        peer.received_offers.extend(update.offers);
        // Imports that were declined because this neighbour has the pieces are needed now.
        if !std::mem::replace(&mut peer.has_slow_uplink, update.has_slow_uplink)
            && update.has_slow_uplink
            && peer.is_mesh()
        {
            self.request_offers(|peer| !peer.is_mesh());
        }
        update.answers.into_iter().try_for_each(|answer| self.handle_answer(peer_index, answer, context))?;
        if let Some(interest) = update.interest {
            self.set_peer_interest(peer_index, interest);
        }
        Ok(())
    }

    pub fn record_peer_pieces(&mut self, peer_index: usize, new_pieces: &PieceRuns, now: Duration) {
        let peer = &mut self.peers[peer_index];
        peer.last_message_time = now;
        // The first announcement lists what the peer had before.
        let is_progress = peer.is_mesh() && peer.pieces.len() > 0;
        for index in new_pieces.decode(self.layout.piece_count()) {
            self.upload.uplink.neighbour_piece_count += u64::from(peer.pieces.insert(index) && is_progress);
            peer.useful_pieces.remove(index);
            if self.is_source || !peer.is_same_site {
                self.relay.unsent_pieces.remove(index);
            }
            if !peer.is_same_site {
                self.export.unexported_pieces.remove(index);
            }
        }
    }

    /// Answers offers, makes offers and sends the resulting updates. Runs at the end of every event.
    pub fn advance(&mut self, context: &mut Context<'_>) {
        self.update_accepted_stripes();
        self.answer_offers(context);
        self.make_offers(context);
        for peer_index in 0..self.peers.len() {
            let peer = &self.peers[peer_index];
            if peer.is_open && peer.pending_update != Update::default() {
                context.send(peer.id, SwarmMessage::Update(self.swarm_id, self.take_update(peer_index, context.now)));
            }
        }
    }

    pub fn handle_tick(&mut self, context: &mut Context<'_>) {
        let now = context.now;
        self.ban_end_times.retain(|_, end_time| now < *end_time);
        self.expire_claims(now);

        self.monitor_uplink(now);
        self.release_withheld_pieces(now);
        self.update_export(context);
        self.probe_peers(now);
        let piece_count = self.layout.piece_count();
        let is_holder = !self.is_fetching();
        for peer in &mut self.peers {
            let is_peer_holder = peer.is_holder(piece_count);
            let (own_stripes, peer_stripes) = (peer.accepted_stripes.0, peer.interest.0);
            let needed_stripes =
                if is_holder || is_peer_holder { own_stripes | peer_stripes } else { own_stripes & peer_stripes };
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
        let peer = self.peers.swap_remove(self.find_peer(peer_id)?);
        peer.sent_offers.iter().for_each(|offer| self.relay.restore_suggestion(offer.suggested_index, &peer.pieces));
        self.release_claims(peer.claims.iter().map(|claim| claim.index));
        Some(peer)
    }

    fn add_peer(&mut self, peer_id: DeviceId, context: &mut Context<'_>) -> usize {
        if self.peers.len() == MAX_PEER_COUNT
            && let Some(peer) = self.peers.iter().min_by_key(|peer| peer.last_message_time)
        {
            self.close_peer(peer.id, context);
        }
        let is_same_site = context.directory.is_same_site(peer_id);
        self.peers.push(Peer::new(peer_id, is_same_site, self.layout.piece_count(), context.now));
        self.peers.len() - 1
    }

    fn send_open(&mut self, peer_index: usize, is_reply: bool, context: &mut Context<'_>) {
        self.update_accepted_stripes();
        let update = self.take_update(peer_index, context.now);
        let message = SwarmMessage::Open { file_id: self.file_id, is_reply, is_source: self.is_source, update };
        context.send(self.peers[peer_index].id, message);
    }

    fn take_update(&mut self, peer_index: usize, now: Duration) -> Update {
        let (peer, downlink_delay) = (&mut self.peers[peer_index], self.download.downlink_delay.0);
        Update {
            new_pieces: peer.take_announcement(&self.stored_order),
            has_slow_uplink: self.upload.uplink.is_slow,
            send_time: now.into(),
            queueing_ms: peer.inbound_delay.queueing_ms.saturating_sub(downlink_delay.as_millis() as u16),
            ..std::mem::take(&mut peer.pending_update)
        }
    }
}
